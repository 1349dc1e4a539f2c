# A pre-forking server at a third of its limit could not be restored after a power cut

Status: fixed

**Found by** an independent model tester.

**How it showed.** A server loaded 48 MiB and forked 20 idle workers, on machines of 768 MiB. `status` showed
125 MiB and "protected". After all three lost power, every restore met the OOM killer, and the only way out lost a
confirmed write.

**Cause.** Use is measured with shared pages counted once, but each process was restored by itself, so 21 copies
were needed. The manual said that the sharing is lost; nobody had put the two facts together.

**Fix.** Linux shares anonymous pages only through `fork`, so a restore forks. Each family of address spaces
keeps its tree of forks, in one number for each member (`kernel/family.h`). The restore hashes the members' stored
pages, and for each address works out before which fork which page must be written. That is the small parsimony
problem of biology, and Fitch's method solves it exactly (`checkpoint/fork_tree.h`). The real history is one possible
answer, so the best answer never has more pages than the server had. A *mould*, a carrier that is no part of the
server, then goes down the tree, and each member is forked from it.

The plan only saves memory. Each member still compares every page that it inherited with the stored one, so a
mistake in the plan or a collision of hashes cannot give it a wrong byte. The stored pages are as before, and do not depend
on what one host happened to share.

**A wrong first try.** The first mould was one writable mapping of the whole address space, which needs no bookkeeping. Under a soft
RLIMIT_DATA that no member exceeds, it cannot be mapped, and `test_a_process_that_two_replicas_cannot_restore_is_killed` lost the whole server.
A mould now maps only the regions in which it holds a page.

**Designs that were dropped on paper,** none of them built:

| Design | Why not |
|---|---|
| Count what a restore needs against the limit | It would refuse or kill servers that fit well |
| Map equal pages from one file, privately | A mapping for each run; `MADV_DONTNEED` would bring the file's bytes back; the file never shrinks |
| Fork each child from its restored parent | A parent that has since changed or unmapped its tables shares nothing with the workers, which still share with each other |
| Write each page at the common ancestor of its holders | Two distant workers that wrote the same bytes would hide the original from all those between |

**Tests.** `Memory.ForkedWorkers*` and `Memory.Workers*` in `tests/process/memory_test.cc`, which fail on 0.3.0.
`ForkTree.ARestoreWritesNoMorePagesThanTheFamilyHad` holds the plan against 3,000 random histories.

**Cost.** A family's restore reads its pages twice, but writes far fewer. With 100 idle workers of Python, a power cut took 2.0 s to recover from, against 3.3 s, in one run each on a busy machine. The state format changes. On disk a shared
page is still stored once for each process.
