"""Bulk in smaller pieces, so that the stages overlap."""
from rl import *
import random
turns = int(sys.argv[1]); SEAL = dict(seal=1, overlap=8192, frame=1024)
def compare(lab, srv, V, key, fixed={}, **load_options):
    res = collections.defaultdict(list)
    with Load(lab, srv, threads=4, warm_up=.7, interval=.1, **load_options) as load:
        m = Meter(lab, load)
        for turn in range(turns):
            for name in random.sample(list(V), len(V)):
                knobs(**V[name], **fixed); time.sleep(.1); res[name].append(m.window(.5))
        load.finish().check()
    for n in V:
        t = lambda k: st.median(w["t"][k] for w in res[n]) * 100
        print(f"{load_options['preset'][:4]}{load_options.get('connections', '')} {n:10} {med(res[n], key):.0f} p50 {med(res[n], 'p50'):.1f} c{med(res[n], 'cores'):.1f} e{med(res[n], 'entries'):.0f} P{t('P.us'):.0f} B{t('B.us'):.0f} S{t('P.us-runt'):.0f} R{t('G.relay'):.0f} st{med(res[n], 'steal'):.1f}", flush=True)
SMALL = dict(batch=200, collect=128)
U = {"short": {}, "collect": dict(collect=128), "small": SMALL, "sm+frame": SMALL | dict(frame=256, overlap=8192), "sm+seal": SMALL | SEAL | dict(frame=512), "sm+seal+4": SMALL | SEAL | dict(frame=512, strands=4), "seal+4": SEAL | dict(strands=4)}
W = dict(egress=4096, allow=3072)
D = {"short": {}, "out256": dict(outmsg=256), "out256+w": W | dict(outmsg=256), "out512+w": W | dict(outmsg=512), "256+w+g": W | dict(outmsg=256, gap=500)}
with lab_for() as (lab, srv):
    compare(lab, srv, D, "out", preset="download")
    compare(lab, srv, D, "out", preset="download", connections=128)
    compare(lab, srv, U, "in", preset="upload")
with lab_for() as (lab, srv):
    compare(lab, srv, {n: U[n] for n in ("short", "sm+seal+4", "seal+4")}, "in", preset="upload", connections=128)
