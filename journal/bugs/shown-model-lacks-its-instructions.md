# The server was shown a model whose instructions an Intel host lacks

Status: fixed

**Found by** an independent model tester, with a made-up program. No stock server was seen to suffer.

**How it showed.** Code that was chosen by `__builtin_cpu_is("znver1")` used SSE4a, and got SIGILL on Intel.

**Cause.** `cpuid` named a first Zen, since libraries take their fast paths only for a model that they know. It offered no SSE4a, but such code asks for the name alone.

**Fix.** It names a Haswell, the first processor with AVX2. Every later one of either vendor has all that a compiler takes from that name. The exception is `rdrand`, which the runtime serves. The caches have
the same sizes as before, in the leaves where Intel keeps them.

| Option | Why it lost |
|---|---|
| An older AMD | All since 2007 imply SSE4a, and those before it 3DNow! |
| A family that does not exist | Libraries that go by the model would fall back on their slowest code |
| The members' own model, if they share one | Its name promises AVX-512, and a machine could not be replaced by another vendor's without a restart |

**Tests.** `Processor.LibrariesRecogniseTheModelAndItsCaches` and `CpuProfile.ShowsAModelWhoseFeaturesEveryHostHas`.

**Cost.** None that I could measure. glibc picks its way of copying by the vendor, so I copied 16 GiB with `memcpy` under the runtime on a Zen 5, one run each on a busy machine:

| Piece | 1 KiB | 64 KiB | 1 MiB | 32 MiB |
|---|--:|--:|--:|--:|
| Shown a Zen | 195 ms | 194 ms | 396 ms | 1,405 ms |
| Shown a Haswell | 210 ms | 199 ms | 335 ms | 1,324 ms |
