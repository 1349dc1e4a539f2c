"""The gap between entries at the mean and the hot load, and a profile of the primary's main thread."""
from rl import *
import random, re
def profile(pid):
    subprocess.run(f"perf record -q -t {pid} -g -F 4000 -o /tmp/p.data sleep 1.5", shell=True)
    text = subprocess.run("perf script -i /tmp/p.data -F ip,sym,dso", shell=True, capture_output=True, text=True).stdout
    where, top = collections.Counter(), collections.Counter()
    for block in text.strip().split("\n\n"):
        frames = re.findall(r"(\S+) \((.*)\)$", block, re.M)
        if not frames: continue
        names = [f[0] for f in frames]
        call = next((n[10:] for n in names if n.startswith("__x64_sys_")), "kernel")
        wakes = "+wake" if any(n in names for n in ("try_to_wake_up", "schedule")) else "+timer" if any("hrtimer" in n for n in names) else ""
        where[call + wakes if "kernel" in frames[0][1] else frames[0][1].split("/")[-1][:9]] += 1; top[names[0][:24]] += 1
    n = sum(where.values())
    for c, m in (where, 16), (top, 6): print(", ".join(f"{k} {100 * v / n:.0f}" for k, v in c.most_common(m)))
SMALL = dict(batch=200, collect=128); OUT = dict(egress=4096, allow=3072, outmsg=512)
M = {"now": {}, "g1": dict(gap=1), "g120": dict(gap=120), "g600": dict(gap=600), "l3+g1": dict(gap=1, lazy3=1500), "l3+g1+a": dict(gap=1, lazy3=3000, acks=1000)}
H = {"full": dict(full=1), "now": {}, "g1": dict(gap=1), "g600": dict(gap=600), "small+out": SMALL | OUT}
for preset, V, turns in ("mean", M, 5), ("hot", H, 4):
  res = collections.defaultdict(list)
  with lab_for(memory=preset == "hot", set=['log_size = "3GiB"']) as (lab, srv), Load(lab, srv, threads=4, warm_up=1.5, interval=.1, preset=preset) as load:
    m = Meter(lab, load)
    for turn in range(turns):
        for name in random.sample(list(V), len(V)):
            knobs(**V[name]); time.sleep(.1); res[name].append(m.window(.5))
    knobs()
    if preset == "mean": profile(lab.machine(m.primary).pid)
    load.finish().check()
  for n in V: print(f"{preset} {n:10}", *(f"{med(res[n], k):.2f}" for k in "p50 p99 cores".split()), f"{med(res[n], 'entries'):.0f}", *(f"{st.median(w['t'][k] for w in res[n]):.2f}" for k in ("P.us", "P.us-runt")))
