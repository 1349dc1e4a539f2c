import sys,json,subprocess,collections,bisect,re
base,rt=sys.argv[1:3]; top=int(sys.argv[3]) if len(sys.argv)>3 else 45
pids=json.load(open(base+'.pids')); P=set(pids[1:])
maps=[]
for l in open(base+'.maps'):
    w=l.split(); a,b=(int(x,16) for x in w[0].split('-')); maps.append((a,b,w[1],int(w[2],16),' '.join(w[5:])))
syms=[(int(l.split()[0],16),l.split(None,2)[2].strip()) for l in subprocess.run(['nm','-nC',rt],capture_output=True,text=True).stdout.splitlines() if l[17] in 'tTwWi']
ks=[s[0] for s in syms]
ex=[m for m in maps if 'understudy-runtime' in m[4] and 'x' in m[2]][0]
bias=int(sys.argv[4],16) if len(sys.argv)>4 else None
rows=[]
for l in subprocess.run(['perf','script','-i',base+'.perf','-G','-F','pid,tid,ip,sym,dso'],capture_output=True,text=True).stdout.splitlines():
    m=re.match(r'\s*(\d+)/(\d+)\s+([0-9a-f]+) (.*) \((.*)\)$',l)
    if m and int(m[1]) in P and m[1]==m[2]: rows.append((int(m[3],16),m[4],m[5]))
if bias is None: bias=ex[0]-ex[3]
C=collections.Counter(); D=collections.Counter()
for ip,s,d in rows:
    if ip>>63: k='K'
    elif ex[0]<=ip<ex[1]: k='R'; s=syms[bisect.bisect(ks,ip-bias)-1][1].replace('understudy::','').replace('runtime::','').replace('(anonymous namespace)::','')
    else: k='S'; s=next((m[4] for m in maps if m[0]<=ip<m[1]),'?')[-40:]
    C[k,s[:110]]+=1; D[k]+=1
n=len(rows); print(n,'samples',{k:round(100*v/n,1) for k,v in D.items()},ex)
for kind in 'KRS':
    for (k,s),v in [x for x in C.most_common() if x[0][0]==kind][:top if kind!='S' else 8]: print(f'{k} {100*v/n:5.2f} {s}')
