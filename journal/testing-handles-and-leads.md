# What did a tester find in file handles, the late fixes and the leads?

An independent model tester had 40 minutes. It read the changes that nobody else had tried, and ran the likeliest faults on the real programs.

## The leads

| Lead | Outcome |
|---|---|
| A renamed `data` folder below a changed scratch folder | Reproduced, and [fixed](bugs/scratch-copy-hid-a-rename.md) |
| overlayfs and long access lists | Reproduced, with a second fault that let denied users in. [Both are fixed](bugs/overlay-took-part-of-a-list-for-the-whole.md) |
| `upgrade` races the second death | Reproduced for 0.3.0, by holding up the old `status` for 2 s. A fix waits: see below |
| A deleted timer's pending signal | No bug. Linux 7.3 dropped it and the runtime delivered it, but POSIX's `timer_delete` leaves that unspecified. Disarming was not tried |
| `xsave`, `xbegin`, `sgdt`, `sidt` | A limit, and [listed as one](../docs/differences.md#what-the-runtime-cannot-control). Generated `xsave` stored the host's mask, and `sgdt` gave Linux's constant. `xbegin` was not run. Where answers differ, replicas diverge and digests keep that from clients. No host traps them all, and their few bytes would have much honest code stepped |

### The upgrade's race

Commit ef915c1 has a seccomp filter hold the old replica's next runtime until `upgrade` has looked at its peers. Its test failed before it, and passed 13 rounds of 13 that ended.
It was held back at first. The test lacked its 50 passes, and with that commit `test_any_machines_may_be_interrupted_again_and_again[0.2.0]`, which takes 20 s, once had not ended after 114 s.
In 14 more rounds it timed out once, in its run with `--signal-again`. Four cores ran seven labs. Without the commit it passed 30 of 30, but with five labs.
So the cause is unknown: the commit, or the known wait of an `upgrade` that is slower than its peers.

Both tests then passed 52 rounds together, and the second 16 more with eight labs on four cores, in 25 to 36 s. So the fix is merged. The timeout
had been set to 55 s, and the path through `--signal-again` waits 20 s more by design. The run of 114 s stays unexplained.

## The changes

| Change | Tried | Found |
|---|---|---|
| File handles | Read every place that makes an inode, since the seal needs a fresh time of birth. Read for removed folders, `O_CREAT`, logs and listing positions after a restore | [Two scratch folders could share a handle](bugs/scratch-folders-shared-a-handle.md) |
| Images keep inode numbers | Read for hard links, damaged files, and views that outlive a restore | Nothing |
| Negotiation | Read each place that encodes or decodes outside a link, and what a bundle holds when its link drops | Nothing today. A checkpoint's transfer and the trusted attributes of `init` travel as finished bytes, so a `Since` in them would ignore the link's version |
| 688ded6, a leader's early checkpoint | 400 simulator seeds from 2001, all made to end in `restart_beside_a_laggard`, with one disk wiped or damaged 20 ms to 4 s after the restart. In 110 the laggard was still out of reach: 33 lost its disk, 38 the leader's and 39 the third's | No seed failed. Two lost disks, and the real programs, were not tried |
| c014943, the reclaimer | Read for a punch that meets a block taken since the cut | Nothing |
| 6f06c6a, the floor | Read for a new base of a later epoch and a lower index | Nothing |
| c80bd6f, spellings | Read, and tried as above | Only that lead |
| 72d995d, 9d5c5dc, 96e933a, 70cd6ad | Only their diffs were read | Nothing |

## Two replaced tests

`test_it_names_a_folder_that_an_nfs_server_cannot_export` is as strict as the one before it. It asks for the same status and the same kind of notice, now with the folder and the remedy.

`Links.RefusalsSayWhy` is as strict about the refusal. Its last line, administration with protocol 99, no longer shows that administration is exempt, since any newer caller passes.
`Versions.AdministrationIsLetThroughFromAnOlderOne` shows that now, so nothing is lost.
