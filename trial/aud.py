import sys, runpy, os
sys.path[:0]=[os.getcwd(),os.getcwd()+'/trial']
import tracer
from tests.audit import run as R
from tests.audit.suite import PARTS
from tests.audit.repository import UNDERSTUDY
part,seed,d=sys.argv[1:4]
o=R.inject_all
def ia(lab,*a):
    tracer.start(lab,d+'/trace'); return o(lab,*a)
R.inject_all=ia
p,*w=PARTS[part].split()
sys.argv=['x','run',p,d,*w,'--volatile-disks',f'--seed={seed}',f'--other-build={UNDERSTUDY}',*sys.argv[4:]]
runpy.run_module('tests.audit',run_name='__main__')
