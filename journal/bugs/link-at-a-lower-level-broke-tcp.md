# The TCP tests crashed when they were linked with `-O1 -flto`
Status: fixed

**Found by** the project's own earlier notes, which suspected undefined behaviour.

**How it showed.** `tcp_test`, linked from the usual `-O2 -flto` objects but with `-O1`, aborts in its first failover test: `Table::apply` meets an event for a connection that it lacks.

**Cause.** The objects and the link disagree about strict aliasing. With GCC 12.2:

| Compiled with | Linked with | Tests |
|---|---|---|
| `-O2` | `-O2`, `-O3`, or `-O1 -fstrict-aliasing` | Pass |
| `-O2` | `-O1`, `-O0`, or `-O2 -fno-strict-aliasing` | Abort |
| `-O1` | `-O1`, with or without `-fstrict-aliasing` | Pass |

It fails only where the link turns that analysis off for code that was compiled with it, and passes with it on throughout or off throughout. That points at the compiler
rather than at an aliasing mistake of ours, but is no proof: the wrong instruction was not found, and a ten-line attempt at a reduced case ran correctly.

**Wrong guesses.** A whole build at `-O1 -flto` does not show it. Nor is the cause among the passes between functions: `-fno-ipa-modref`, `-fno-ipa-pure-const`,
`-fipa-cp -fipa-sra` and `-fipa-icf` changed nothing.

**Fix.** `optimise_across_files` links with `-fstrict-aliasing`, whatever level the builder's link flags name.

**Test.** None in CI, which links at one level. To check, configure with `-DCMAKE_EXE_LINKER_FLAGS=-O1` and run `tcp_test`.

**Cost.** None: the usual build had that setting already.
