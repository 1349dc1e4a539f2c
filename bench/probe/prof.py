"""An inclusive profile of the main threads."""
from rl import *
with lab_for(memory=True) as (lab, srv):
    with Load(lab, srv, threads=1, warm_up=1, connections=int(sys.argv[1]), interval=.1) as load:
        m = Meter(lab, load); pids = {n.name: n.pid for n in lab.nodes()}
        print(m.primary, pids)
        w = [m.window(1.5)]; print(line(w)); print(threads(w))
        subprocess.run(f"perf record -q -t {','.join(str(p) for p in pids.values())} --call-graph dwarf,6144 -F 4000 -o /tmp/dp/incl.data sleep 3", shell=True)
