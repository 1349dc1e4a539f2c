# A disk that has a budget

**Problem.** On separate machines whose disks were capped at 2.2 times the input, uploads [waited 4.3 s in a rejoin](what-commits-leave.md#on-separate-machines), and 2.9 s with no fault.
Such a disk is quick until its budget is spent, and then stalls for up to 100 ms. [Right of way](one-rejoin.md#right-of-way) goes by a write of the log that is late, and between the stalls none is.

**Method.** `slow-drive` gained slices: it gives each 100 ms their bytes, as Linux's `io.max` does. `bench/table peak-throttled` is the hot load on such disks, 2 ms apart.
