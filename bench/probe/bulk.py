"""Variants of the bulk path in turns."""
from rl import *
import random
SEAL = dict(a=1, b=8192)
ALL = SEAL | dict(onepass=512, d=3072, due=200)
def run(preset, V, memory=True, turns=3, **more):
    res = collections.defaultdict(list)
    with lab_for(memory=memory, set=['log_size = "3GiB"']) as (lab, srv), Load(lab, srv, threads=4, warm_up=2, interval=.1, preset=preset, **more) as load:
        m = Meter(lab, load)
        for turn in range(turns):
            for name in random.sample(list(V), len(V)):
                knobs(**V[name]); time.sleep(.05); res[name].append(m.window(.5))
        load.finish().check(1e9)
    print(preset, "mem" * memory, *more.values())
    for n, ws in res.items():
        t = lambda k: f"{st.median(w['t'][k] for w in ws) * 100:.0f}"
        print(f" {n}", f"{med(ws, 'in') + med(ws, 'out'):.0f} {med(ws, 'p50'):.1f} {med(ws, 'cores'):.1f} {med(ws, 'entries'):.0f}|", *map(t, ("P.us", "B.us", "P.us-runt", "G.relay", "P.lane-out")))
print(*(f for f in "avx512f vaes vpclmulqdq".split() if f" {f} " in open("/proc/cpuinfo").read()), subprocess.getoutput("lscpu | egrep '^(CPU family|Model:|Thread)' | tr -d ' \n'"))
for env in ("", "PLAIN_OPENSSL=1"): print(env, subprocess.getoutput(f"{env} ../../build/link-bench --directions 1 --seconds 1").split(";", 1)[1])
print("variant MB/s p50 cores entries| main backup server relay out")
run("upload", {"as is": {}, "seal": dict(a=1), "seal2": SEAL, "all": ALL, "all 512": ALL | dict(lazy=512), "all lanes": ALL | dict(c=200), "all spin": ALL | dict(c=200, spin=300), "gap": dict(pri=600), "queue": dict(d=3072), "wide": dict(due=200)})
run("upload", {"as is": {}, "all": ALL, "all 1M": ALL | dict(lazy=1024)}, connections=128)
run("upload", {"as is": {}, "seal2": SEAL, "all": ALL, "two": dict(b=8192)}, memory=False)
run("download", {"as is": {}, "queue": dict(d=3072), "gap": dict(pri=600), "lanes": dict(c=200), "spin": dict(c=200, spin=300, d=3072)})
run("download", {"as is": {}, "queue": dict(d=3072)}, connections=128)
run("hot", {"as is": {}, "seal2": SEAL, "two": dict(b=8192), "gap": dict(pri=600), "spin": dict(spin=1000)}, memory=False)
