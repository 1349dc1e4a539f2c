# exp.py TREE [k=v load options] step... ; step = ms,MB/s[,stall ms][@who]:seconds or crash:who:seconds or start:seconds
import sys,time,struct,tempfile,shutil,os,collections
from pathlib import Path
from k import K
sys.path.insert(0,sys.argv[1]+"/bench")
from harness.lab import *
from harness.load import Load
from harness.servers import SERVERS
opts=dict(preset="hot"); opts.update(a.split("=") for a in sys.argv[2:] if "=" in a)
d=Path(tempfile.mkdtemp(prefix="load-",dir="/dev/shm")); (d/"data").mkdir(); d.chmod(0o755)
data=Path(tempfile.mkdtemp(dir="/var/tmp/load"))
def ctl(n,*v):
    f=os.open(d/f"ctl{n}",os.O_RDWR|os.O_CREAT); os.pwrite(f,struct.pack("4i",*(list(v)+[0]*4)[:4]),0); os.close(f)
env=lambda n:["LD_PRELOAD=/var/tmp/load/shim.so",f"SLOW_CTL={d}/ctl{n}"]
server=SERVERS["diod"](data)
try:
  with Lab(d/"lab") as lab:
    lab.up(server.command,data=[server.data],gateways=2,set=['log_size = "1GiB"'])
    lab.crash(*"abc")
    for n in "abc": ctl(n); lab.start(n,env=env(n))
    lab.wait_ready()
    with Load(lab,server,**opts) as load:
      role=dict(zip("pxy",[lab.primary(),*lab.backups()])); print(role)
      for step in [a for a in sys.argv[2:] if "=" not in a]:
        w=step.split(":"); t=time.time()
        if w[0]=="crash": lab.crash(*[role[x] for x in w[1]])
        elif w[0]=="start": lab.start(role[w[1]],env=env(role[w[1]]))
        elif w[0]=="py": exec(w[1])
        else:
            v,_,who=w[0].partition("@")
            for x in who or "pxy": ctl(role[x],*map(int,v.split(",")))
        time.sleep(float(w[-1]))
        rows=[r for r in load.rows if r["time"]>t]; g=lab.group()
        up=[k for k in rows[0] if "upload" in k or "mb_in" in k or "sent" in k][0]
        ch=[rows[i:i+5] for i in range(0,len(rows),5)]
        print(step,g["state"],g["epoch"],"\n  pause",*[int(max(r["pause_ms"] for r in c)) for c in ch],"\n  MB/s ",*[int(sum(r[up] for r in c)/len(c)) for c in ch],"\n  p50  ",*[int(c[-1].get("p50_ms") or 0) for c in ch],flush=True)
      if os.environ.get("LOGS"): print(lab.logs(int(os.environ["LOGS"])))
      if os.environ.get("KEYS"): print(rows[0])
      for l in (d/"lab").glob("?.log"): shutil.copy(l,"/var/tmp/load/last-"+l.name[0]+".txt")
finally: shutil.rmtree(d,ignore_errors=True); shutil.rmtree(data)
