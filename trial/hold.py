"""Takes the free memory that has been touched, so that the next run finds a new machine."""
import os,time,sys
r=[]; f=os.open(f'/dev/shm/hold{os.getpid()}',os.O_CREAT|os.O_RDWR); n=0
while len(r)<int(sys.argv[1]) and (len(r)<6 or max(r[-6:])>700):
    t=time.time(); os.posix_fallocate(f,n,1<<27); os.pwrite(f,Z:=globals().get('Z') or bytes(1<<27),n); n+=1<<27; r.append(134/(time.time()-t))
print(f"held {n>>20} MiB; MB/s",*["%.0f"%x for x in r[:3]+r[-4:]])
