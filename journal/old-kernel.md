# Testing on the kernel that users have

**Problem.** Hosts run Debian 12's Linux 6.1, often on AMD. Development ran on Linux 7.3, where
`cpuid` can be trapped and guard pages cost no mapping. No test ran any other way, and that hid the
[wrong results](processor.md#hosts-that-cannot-trap-cpuid) of 0.2.0.

| Option | Finds | Misses | Cost |
|---|---|---|---|
| A switch in the program for each feature | What somebody remembered to put behind one | The rest, and it ships | Not built |
| A seccomp filter around the tests | Any use of a newer call, option or advice | Flags passed in memory, and changed behaviour | None to speak of |
| The real kernel, emulated | All of that | Timing, and AVX-512, which qemu lacks | Boots in 20 s. Replaying the comparison of system calls takes 51 s instead of 2 |

Both are kept: the filter in every run of CI, and the real kernel in `slow` tests. The filter refuses
ranges of numbers, so that a feature which the code starts to use is refused without anybody listing
it. The guest has no image to build. It sees the host's `/usr` and `/etc` through 9P, under an
overlay, so it has the same servers and the same build, and can install the package under systemd.

## What they showed

- Under the filter, 0.2.0 failed 10 of the 12 new tests of servers and mixed groups, two of them
  only for its warning. Groups of diod or Redis on hosts of one kind passed.
- The filter at first forbade new privileges, as is usual, and one comparison with Linux noticed.
- On the real kernel 187 of 189 comparisons agreed. In both others it was Linux that had changed.
  Debian's 6.1 lets any user set a `security.*` attribute, and it says ENOTCONN rather than EPIPE for
  a datagram socket that is both shut down and unconnected. The runtime keeps the later answers.
- Debian's kernel denies `userfaultfd` to ordinary users unless it is for faults in user mode only,
  which is all that the paging of files asks for. The packaged services run there.
- diod drops a client whose name it cannot ask for, so a guest with no network needs it in
  `/etc/hosts`. I had first suspected the gateway.
- With three replicas on four emulated cores of a busy machine, the primary was handed on as slow
  seven times in 100 s. No byte was lost.
