import subprocess,os,sys,json,time,threading,re,collections,shutil
def pin(n):
    f=os.open(f'/dev/shm/pin{n}' if 0 else f'/mnt/pin/{n}',os.O_RDWR|os.O_CREAT); b=b'1'*(1<<20); v=[]
    for i in range(32):
        t=time.time()
        for _ in range(1024): os.write(f,b)
        v.append(int(10.24/(time.time()-t)))
        if len(v)>8 and max(v[-3:])<max(v)/3: break
    print('pin',*v)
def trial(env,part):
    D='/var/tmp/au'; shutil.rmtree(D,ignore_errors=True); mem={}; stop=0
    def watch():
        p=0
        while not stop:
            time.sleep(2-time.time()%2)
            m=dict((l.split()[0],int(l.split()[1])) for l in open('/proc/meminfo'))
            w=sum(int(l.split()[9]) for l in open('/proc/diskstats') if 'loop' in l)
            mem[int(time.time()/2)]='m%d d%d'%((m['MemTotal:']-m['MemFree:'])/1e5,(w-p)*512/12e6); p=w
    t=threading.Thread(target=watch); t.start()
    o=subprocess.run([sys.executable,'-m','tests.audit','all',D,part,'--seed','901'],env={**os.environ,**dict(x.split('=') for x in env.split())},capture_output=True,text=True).stdout
    stop=1; t.join()
    print('==',env,*[l[:40] for l in o.splitlines() if l[:4] in('Long','Part')])
    D+='/'+part; rows=collections.defaultdict(list)
    for x in json.load(open(D+'/load.json'))['timeline']: rows[int(x['time']/2)+1].append(x)
    t0=min(rows)
    for l in open(D+'/faults.jsonl'): f=json.loads(l); print(f['kind'],int(f['start']/2)-t0,int(f['end']/2)-t0)
    tr=[dict(re.findall(r'TR (\d+) (.*)',open(f'{D}/{n}.log').read())) for n in 'abc']
    for k,c in list(rows.items())[1:40]:
        print(k-t0,'%d/%d/%d'%(max(x['pause_ms'] for x in c)/100,sum(x['upload_mb_per_second'] for x in c)/len(c),(c[-1].get('p50_ms') or 0)/10),mem.get(k,''),*[x.get(str(k),'-').replace(' ','') for x in tr],flush=True)
for n,a in enumerate(sys.argv[1:]):
    if n: pin(n)
    trial(*a.split(':'))
