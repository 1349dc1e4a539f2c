"""The whole audit of a release, in parts that each take a few minutes."""

HOT = "--load 9400 --preset hot --log-size 1GiB"
# A third of the hot load, on disks of 2.2 times the input and cards of 1.3 times the need.
ORDINARY = "--load 3125 --preset hot --log-size 1GiB --disk-mb 114 --card-mb 243"
# A replica that is away for 3 s must copy a checkpoint.
BUSY = "--load 1000 --preset hot"
LAST_RELEASE = "0.7.0"
BASICS = ("crash_primary freeze_primary isolate_primary wipe_disk crash_all_three "
          "crash_gateway_and_primary switch_over kill_server crash_before_commit")
HARDER = ("crash_all_three_during_rebuild restore_old_disk restart_every_node export_while_serving "
          "lose_both_backups overlap_faults")
# A seed deals each kind of a set once, and these parts take one stretch of that each.
FIRST = {f"first-{number + 1}": f"diod --skip {12 * number} --faults 12 --load 1000 --plain-clients"
         for number in range(5)}

PARTS = {
    **FIRST,
    "hot-1": f"diod {HOT} --kinds crash_primary freeze_primary isolate_primary",
    "hot-2": f"diod {HOT} --kinds wipe_disk crash_all_three",
    "ordinary": f"diod {ORDINARY} --kinds crash_primary freeze_primary wipe_disk crash_all_three",
    "narrow": f"diod {ORDINARY} --kinds narrow",
    "cold": "diod --preset cold --kinds cold freeze_primary isolate_primary wipe_disk",
    "samba-1": f"samba --load 300 --log-size 256MiB --kinds {BASICS}",
    "samba-2": f"samba --load 100 --kinds {HARDER}",
    "nfs-1": f"ganesha --load 1000 --log-size 256MiB --kinds {BASICS}",
    "nfs-2": f"ganesha --kinds {HARDER}",
    "outbound": "diod --kinds outbound outbound",
    "pools": "diod --pools --kinds pools pools crash_gateway_and_primary crash_everything "
             "strand_gateway_with_primary",
    "rolling": "diod --kinds upgrade_and_back upgrade_and_back crash_all_three",
    "earlier-1": f"diod --earlier-build={LAST_RELEASE} --kinds {BASICS} {HARDER}",
    "earlier-2": f"diod --earlier-build={LAST_RELEASE} {BUSY} --kinds rejoining",
    "seats": "diod --kinds seats",
    "rejoins": f"diod {BUSY} --kinds rejoining",
    "logs": "diod --kinds logs",
    "moving": "diod --load 0 --kinds moving",
    "ipv6": f"redis --ipv6 --forking --kinds {BASICS} {HARDER}",
    "rest": "redis --load 0 --kinds resting",
    "close": "diod --load 3125 --log-size 1GiB --kinds close close close",
    "writes": "diod --neighbour --kinds fifth fifth",
    "second": "diod --kinds second",
    "third": "diod --kinds third",
    "fourth": "diod --kinds fourth",
    "fatal": "diod --load 0 --kinds fatal",
    "postgres": f"postgres --load 0 --kinds ending {BASICS}",
    "mounts": "pytest -m slow -n 2 tests/cluster/test_kernel_clients.py "
              "tests/cluster/test_samba_update.py",
}
