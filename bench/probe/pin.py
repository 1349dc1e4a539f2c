"""Threads on shared processors, in turns."""
from rl import *
import random
def tids(lab):
    p = lab.primary(); out = []
    for n in lab.nodes():
        role = "P" if n.name == p else "G" if n.name[0] == "g" else "B"
        pids = n.processes()
        for tid, u in thread_use(pids).items():
            kind = "main" if tid == pids[0] else "io" if "iou" in u.name else "relay" if u.name == "relay" else "srv" if tid in pids[1:] or "diod" in u.name else "other"
            out.append((n.name, role, kind, tid, u.name))
    return out
def pin(T, rule):
    base = {n: 4 + 4 * i for i, n in enumerate(sorted({t[0] for t in T}))}
    for n, role, kind, tid, _ in T:
        off = rule.get(role + "." + kind)
        with contextlib.suppress(OSError):
            os.sched_setaffinity(tid, CPUS if off is None else [CPUS[(base[n] + off) % len(CPUS)]])
B = {"B.main": 0, "B.srv": 0}
V = {"free": {}, "B ms": B, "B msi": B | {"B.io": 0}, "mi": {"B.main": 0, "B.io": 0, "P.main": 0, "P.io": 0},
     "B msi P si": B | {"B.io": 0, "P.srv": 0, "P.io": 0},
     "all": B | {"B.io": 0, "P.srv": 0, "P.io": 0, "P.main": 0}}
def perf(name, seconds):
    subprocess.run(f"perf record -q -a -g -F 1500 -o /tmp/dp/{name}.data sleep {seconds}", shell=True)
turns = int(sys.argv[1])
def run(lab, load, T, secs, title):
    res = collections.defaultdict(list); m = Meter(lab, load)
    for turn in range(turns):
        for name in random.sample(list(V), len(V)):
            pin(T, V[name]); time.sleep(.05); res[name].append(m.window(secs))
    pin(T, {})
    print(title)
    for n in V: print(f"{n:12}", line(res[n], "p50 p99 rps cores all wakes steal"), [round(w["p50"], 2) for w in res[n]]); print(threads(res[n]), flush=True)
for memory in (False, True):
  with lab_for(memory=memory, set=['log_size = "2GiB"']) as (lab, srv):
    with Load(lab, srv, threads=4, warm_up=2, interval=.1) as load:
        T = tids(lab)
        run(lab, load, T, .55, f"mean memory={memory}")
        if not memory: perf("mean", 2)
        load.finish().check()
    if not memory:
      with Load(lab, srv, threads=1, warm_up=0, preset="requests", connections=1, interval=.1) as chain:
        run(lab, chain, T, .3, "lone")
    else:
      for preset in ("upload", "download"):
        with Load(lab, srv, threads=4, warm_up=1, preset=preset, interval=.1) as load:
            w = [Meter(lab, load).window(1.5)]; print(preset, line(w)); print(threads(w), flush=True); perf(preset, 1.5)
            load.finish()
with lab_for(redis) as (lab, srv):
    with Load(lab, srv, threads=8, warm_up=1, preset="requests", interval=.1) as load:
        w = [Meter(lab, load).window(1.5)]; print("redis", line(w)); print(threads(w), flush=True); perf("redis", 1.5)
