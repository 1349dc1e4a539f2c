# A constant with the bytes of `rdrand` or `cpuid` stopped Node, Java and PHP

Status: fixed

**Found by** an independent model tester, with a function that returns the colour `0xf1c70f` in a branch that is not taken.

**How it showed.** `understudy check` ended each of the three with "has run for 10 s without a system call". With `0xf1c40f` they took 2 to 3 s in all. Every replica compiles the same code, so no other could take over.

**Cause.** A [guarded](rdrand-in-generated-code.md) page is stepped through at 16 µs an instruction, with no limit. Three kinds of bytes guarded a page that held no such instruction:

| Bytes | Hosts | Seen in |
|---|---|---|
| An operand like `rdrand` whose instruction had not run | All, since rdrand behind data was first caught. No release had it | Node, Java, and PHP's compiler of whole functions |
| Data that decoded as `rdrand`, and as code after it. One random place in six does | All | A `double` in the notes that Java keeps among its code |
| The same for `cpuid`, whose two bytes are 16 times as common | Those that cannot trap it, such as AMD under Linux 6.1 | Java, with 30 such constants in 600 methods |

**Fix.** A guard has no limit only with more evidence. Direct branches and calls must lead to the bytes from where the thread is. Or else, for `rdrand`, nothing but instructions comes before it, and a `ret` or a test of the carry
flag follows: 77 of 100,000 random places pass that, against 17,167. For `cpuid`, the second way needs instructions before it and a page that cannot change. Other places are doubtful, and share a budget of 10,000 steps, and 1,000 a second.
When it runs out, the page is judged once more from where the thread is, and then runs freely until it is searched again.

| Option | Why it lost |
|---|---|
| A budget alone | An `rdrand` behind data and a long loop would escape. Following the branches finds it |
| Clear an operand that the branches lead to, before it runs | Data, and a cold function in the same page, would still stop the server |
| The budget, and the old test of what is real | Tried. Java with 600 such constants was still stopped, by its notes |
| Guard the page again at each system call | Not built. A fault and a search at each call would slow an honest server for good |

**What it gives up.** An instruction escapes if it looks like data, and other code in its page has spent the budget or finds it spent. No compiler emits `rdrand` for a processor that does not offer it. An escape is a divergence, which clients do not see.

**Tests.** `Processor.AConstantLikeRdrandThatNeverRunsDoesNotHoldItsPageUp`, `Processor.DataLikeRdrandDoesNotHoldItsPageUp` and, on the imitated kernel, `Processor.DataLikeCpuidDoesNotHoldItsPageUp` were each ended after 10 s before.
`Processor.RandomNumbersComeFromTheLogAfterAConstantHasSpentTheBudget` and `Generated.*` hold what must still be caught.

**Cost.** A server that has such a constant beside busy code pauses for up to 0.16 s when the page is searched, and for under 2% of its time. Others pay nothing.
