# A fleet's restore took another machine's files, or changed things and denied it

Status: fixed

**Found by** a model tester.

**How it showed.** With the old state folders emptied, `create --image DIR --from m4` restored the older image that m1 had at that path. With those folders still full, it said that nothing was changed, and put the removed group back in service. On the wrong machine it said the same, and left three replicas placed.

**Cause.** `create` added the group to the file before it had looked. A machine called a stopped replica full if it once had been, so `init` kept the old machines, which then started empty and were formed.

**Fix.** `create` asks the machines first, and gives up the earlier group in the file that adds the new one. A machine judges a stopped replica by its disk. `init` forms only replicas that it has just placed, and names the machine from which it imports. A failure takes back the replicas, the founding and the addition.

**Test.** `test_create_looks_first_heeds_its_source_and_takes_a_failure_back` in `tests/cluster/test_fleet_restores.py`.

**Cost.** A restore applies two files, and a failed `init` places the group anew the next time.
