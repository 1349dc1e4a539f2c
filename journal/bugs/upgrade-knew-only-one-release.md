# `upgrade` could not take a folder of 0.3.0, and a replica advised emptying it
Status: fixed

**Found by** an independent model tester, who read what the next release would do with 0.3.0's folders.

**How it showed.** The stamp held only the runtime version. With a new one, `upgrade` and the replica both said "run the
release that wrote it". With only a new log format, `upgrade` said "already upgraded", and the replica suggested emptying
the folder, which on all three loses everything.

**Cause.** The command knew one old release, by a constant, and took any stamp for "finished".

**Fix.** The folder says who wrote it, and `upgrade` runs that release's programs, so no old log meets new behaviour. A
second stamp, `formats`, has the state, volume and log versions. It is a file of its own because a damaged `version` used to
pass for the running release's, and was then overwritten: now the mere presence of `formats` tells the releases apart. No
message about another version advises emptying anything.

Four things differ for 0.3.0:

- It reads the new manifest, so that is no point of no return. `version` is raised first, which 0.3.0 refuses, and `formats` is
  written last. Between the two neither release runs the folder, and `upgrade` finishes the switch.
- Its `reload --signal` reaches only the first process, and the rest are killed `stop_timeout` after that one ends. So the server
  is stopped with the old `restart`, under a very long `stop_timeout`. That needs the stand-in program to exist for a moment, and a
  server that ends within that moment is followed by a start of the stand-in. Its exit status is then unknown, and is not reported.
- Its primary logs the configured `volume_limit` as it runs. The derived configuration lacked it, which would have held a large
  volume to the default 64 GiB during the server's last save. Found by reading, before it was run.
- Its own upgrade may have left `upgrade/prepared` behind. Taken for ours, that would have finished a switch that was long over, and
  removed the log. A proposal now depends on the runtime version, so a foreign record is known as such. Also found by reading.

Speaking to the old replicas over the administration link would have allowed a fixed request id for the stop. It was not built, since it
would tie every later handshake to 0.3.0's.

**Tests.** `tests/cluster/test_upgrade.py` and `test_upgrade_servers.py` run for both releases: saved folders after a clean stop and a
power loss, and diod under load with both endings. `test_a_damaged_stamp_does_not_pass_for_this_releases` and
`test_a_folder_of_a_later_release_is_refused_and_left_alone` cover the stamps.

**Cost.** Runtime version 4, state format 3 and link protocol 4: the upgrade ends connections. CI builds one more old release.
