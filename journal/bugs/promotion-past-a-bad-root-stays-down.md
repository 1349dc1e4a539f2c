# A far copy whose root's attributes are damaged is promoted, and does not serve

Status: open

**Found by** a model tester, who spoiled the block with the root folder's attributes.

**How it shows.** `promote --skip-damaged` first failed on that block, as in 0.7.0. It now succeeds, but in the one run that followed, the group stayed down.

**Cause.** It is not traced.

**How to avoid it.** `export --skip-damaged` saved the files under 0.7.0. Form a new group from those.

**Test.** There is none yet.
