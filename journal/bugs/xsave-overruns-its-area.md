# On Intel with AMX, `xsave` overwrote 8 KB of the server's memory

Status: fixed

**Found by** an independent model tester, on a Xeon with AMX.

**How it showed.** A note that the server had confirmed came back as zeros, alike on all replicas, so `status` said "protected". A plain server whose plugin was built with
`-mtls-dialect=gnu2` died at its first request under glibc 2.39, whose loader saves registers with a fixed mask that names the tiles.

**Cause.** `cpuid` announced 2,696 bytes for XSAVE's area. The instruction obeys the host's XCR0, whatever the server was shown, and with AMX writes up to 11,008.

**Fix.** Each host's profile holds what its XSAVE writes. The largest is logged with the start, and `cpuid` announces at least 11,008, so that a machine with AMX can replace one without. A host that
needs more than was announced is unfit until the next `restart`, and says both sizes.

| Option | Why it lost |
|---|---|
| Change the constant alone | Without XSAVEC, glibc takes the whole size from the stack each time that it binds a function. 11 KB overruns the usual 8 KB stack for signals, which trades one overwrite for another |
| Announce only the members' largest size | Replacing a machine with a newer one would need a restart |
| Offer XSAVEC and describe only AVX | glibc adds up the parts of its own mask, and would reserve 832 bytes for up to 2,560 |

So XSAVEC is offered where all members have it, and every part that any processor has is described. glibc then takes 2.6 KB. A group with a member from before Skylake, which has no XSAVEC, keeps
2,696 unless another member needs more.

`AT_MINSIGSTKSZ` had the same fault in small. It said 2,048, and a signal's frame with AVX-512's registers takes over 3,200, so the server died of SIGSEGV on a stack of the announced size. It now says 3,584.

**Tests.** `CpuProfile.*` in `tests/runtime/cpu_profile_test.cc` feeds the decisions with the leaves of a Haswell, a Sapphire Rapids and a Zen 5. Leaf 13 of the Sapphire Rapids and most of the Haswell are from published dumps, and their other words are typical ones. The fix
was not run on a processor with AMX. `Processor.AnnouncesRoomForAllThatXsaveWrites` and `Registers.ThoseOfAvx512FitOnTheSmallestStackForSignals` try the real instruction.

**Cost.** A program that saves everything reserves 11 KB instead of 2.7, as it would on such a host.
