"""Variants of bulk in turns. Without the entry's hash is unsafe, and bounds what moving it could gain."""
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
with lab_for() as (lab, srv):
    compare(lab, srv, {"full": dict(full=1), "short": {}, "seal": SEAL}, "in", preset="upload")
    D = {"full": dict(full=1), "short": {}, "egress": dict(egress=4096), "both": dict(egress=4096, allow=3072), "eg+g500": dict(egress=4096, gap=500)}
    compare(lab, srv, D, "out", preset="download")
    compare(lab, srv, D, "out", preset="download", connections=128)
with lab_for(k=dict(nohash=1)) as (lab, srv):
    compare(lab, srv, {"nohash": {}, "nohash+seal": SEAL, "+allow": SEAL | dict(allow=3072)}, "in", dict(nohash=1), preset="upload")
    compare(lab, srv, {"nohash+seal": SEAL | dict(allow=3072)}, "in", dict(nohash=1), preset="upload", connections=128)
