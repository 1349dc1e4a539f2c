# Work that is in the history but not in the tree

Each range was merged with `git merge -s ours`, so a later merge brings nothing. Cherry-pick it. The body of the last commit says what remains.

## Waiting

These were finished after the tree had been frozen for its full tests. None has been through those, or had an independent tester.

| Commits | What | Before merging |
|---|---|---|
| 72d995d..d1ad476 | The manual in seven pages, of 14,400 words, with each part's internals beside its code | Nothing was compiled. Run the test of `system-calls.md`, and build the package. It moves every page, so take it first |
| 72d995d..729335d | `Condition` in one struct for each concern, and three jobs moved out of `replica/core.cc` | The simulator's report on 200 seeds is the same to the byte. No cluster test ran |
| 8c32750..6fbe531 | File handles, with which NFS-Ganesha keeps a libnfs client's file and lock through crashes | Only NFSv4.0 was tried. Images now keep inode numbers. One test of `check` was replaced, and needs a second reader |
| 842e7ff..8d6a0c4 | A model of the switch to a new runtime, which changed that design in three ways, and links that negotiate their version | The switch itself is not built. It touches `replica/group/messages.h`, as the second row does |
| bb4460e | A primary that is deposed in a standstill stands back | It mends simulator seeds 1107 and 1196, but adds a rule to hand-over, and has no test of its own |

## Lost

| Commits | What |
|---|---|
| 9e1f9b4, 310e544, bb0ab6a, d28693e, 9885eb5 | [Ways to win back the cost of sealed sectors](sealed-sectors.md#trying-to-win-it-back) |
