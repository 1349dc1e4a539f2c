# `reload` killed a start script, or reached nobody
Status: fixed

**Found by** an independent model tester.

**How it showed.** A bash script with `trap ... EXIT` died of the SIGHUP, and all connections ended. Behind `nohup` or `runuser`, the server
never got the signal, and no notice said so.

**Cause.** Any process that would survive the signal's delivery was taken to handle it. With a trap on its exit, bash catches every fatal
signal and raises it again. `nohup` has it ignored, and `runuser` blocks it.

**Fix.** `src/runtime/process/roles.cc` also passes over a process that ignores the signal and has no listener, one that blocks it and only
waits for children, and one with a single thread and no listener whose handler is also that of SIGILL. Always choosing the listener's holder
would be simpler, but would bypass a script that traps the signal in order to translate it.

**Tests.** `test_a_reload_passes_over_a_wrapper_that_only_seems_to_handle_it` and `test_a_reload_reaches_a_script_that_has_a_trap_for_it` in
`tests/cluster/test_stopping.py`.

**Cost.** A server that ignores the signal now gets the notice that nothing handles it.
