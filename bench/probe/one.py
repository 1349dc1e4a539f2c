"""One backup is started with another environment, and compared with the other."""
from rl import *
with lab_for(memory=True) as (lab, srv):
  for env in ([], ["LD_PRELOAD=/tmp/dp/huge.so"], ["GLIBC_TUNABLES=glibc.malloc.hugetlb=1"], ["LD_PRELOAD=/tmp/dp/huge.so", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"]):
    x, y = lab.backups()
    lab.stop(x); lab.start(x, env=env); lab.wait_ready()
    with Load(lab, srv, threads=1, warm_up=1, connections=600, interval=.1) as load:
        pids = [lab.machine(n).pid for n in (x, y)]
        use = lambda: [thread_use([p])[p].cpu_seconds for p in pids]
        out = []
        for _ in range(3):
            a = use(); time.sleep(1.5); b = use(); out.append(f"{(b[0]-a[0])/(b[1]-a[1]):.2f} of {(b[1]-a[1])/1.5:.2f}")
        print(env, out, [l for l in open(f"/proc/{pids[0]}/smaps_rollup") if "AnonHuge" in l or "FilePmd" in l], flush=True)
        load.finish()
