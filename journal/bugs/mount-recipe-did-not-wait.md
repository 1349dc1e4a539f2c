# The manual's recipe for a view saved nothing in a script

Status: fixed

**Found by** a model tester, who ran it as cron would. rsync began before the mount was there, and the view then stayed mounted.

**Fix.** The recipe waits for the mount or for the command's end, and copies only from a mount.

**Test.** `test_mount_recipe.py` runs the manual's own lines.
