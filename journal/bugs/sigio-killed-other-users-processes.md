# Any user could kill root's server with SIGIO
Status: fixed

**Found by** a model tester.

**How it showed.** Under sshd, alice named bob's job, and then sshd itself, with F_SETOWN on a pipe of hers. She set O_ASYNC and wrote a byte. Both
were killed, and so every session ended.

**Cause.** A file kept only its owner's number, and signalled it with no check. SIGURG did the same, and a later process with that number was
signalled too.

**Fix.** The file keeps the real and effective users of whoever set the owner, and when the owner started. `File::signal_owner` sends both signals, by
Linux's rule. A number that nobody has gives ESRCH.

**Test.** `Users.SigioNeedsTheRightToSignal` and `AnOwnerThatHasGoneIsForgotten` in `tests/syscalls/users_test.cc`.

**Cost.** 16 bytes for each open file.
