#!/usr/bin/python3
# dyn.py LOAD[-disk] SECONDS SETTING...: takes turns at settings within one run
import sys, os, time, mmap, struct, statistics as st
from pathlib import Path
from harness.measure import *
from harness.servers import diod, redis
from harness.scenario import run_script
def main():
    (name, *disk), secs, sets = sys.argv[1].split("-"), float(sys.argv[2]), sys.argv[3:]
    end = time.time() + secs
    f = Path(f"/tmp/thread-dyn-{name}"); f.write_bytes(bytes(4096)); os.environ["KNOBS"] = str(f)
    m = mmap.mmap(os.open(f, os.O_RDWR), 4096)
    b = Bench(1, 1, 1, 1, Path("build/understudy").resolve(), Path("/tmp"), 2, in_memory=not disk)
    res = {s: [] for s in sets}
    with b.lab(redis if name == "requests" else diod) as (lab, server), b.load(lab, server, preset=name, threads=4) as load:
        pids = lambda: sum((n.processes() for n in lab.nodes()), [])
        while time.time() < end:
            for s in sets:
                if time.time() > end: break
                v = [0] * 16
                for kv in s.split(","): v[int(kv.split("=")[0])] = int(kv.split("=")[1])
                m[:128] = struct.pack("16q", *v)
                p = pids(); n = len(load.rows) + 1; c = cpu_seconds(p); t = time.time()
                while time.time() < t + .9 or len(load.rows) <= n: time.sleep(.02)
                rows = load.rows[n:]
                res[s].append([st.mean(r[k] for r in rows) for k in ("requests_per_second", "p50_ms", "p99_ms")] + [(cpu_seconds(p) - c) / (time.time() - t)])
        for s, r in res.items():
            if r: print(s, "{:.0f}/s p50 {:.2f} p99 {:.2f} cores {:.2f}".format(*map(st.median, zip(*r))), len(r), flush=True)
        load.finish().check(float("inf"))
    return 0
run_script(main)
