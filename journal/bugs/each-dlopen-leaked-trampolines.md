# Each `dlopen` leaked a mapping for each counting point

Status: fixed

**Found by** a model tester.

**How it showed.** A server that loaded libcrypt for each request had 9,041 mappings after 1,500 loads, and a load later took 92 ms.

**Cause.** Nothing unmapped a trampoline when its site went.

**Fix.** A trampoline's pages go with [the last patch](mapping-over-a-trampoline.md) that has them.

**Test.** `RandomMappings` in `tests/process/counting_test.cc` must leave none behind.

**Cost.** None.
