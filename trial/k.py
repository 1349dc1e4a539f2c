import struct,os
def K(*v):
    f=os.open("/var/tmp/load/knobs",os.O_RDWR|os.O_CREAT); os.pwrite(f,struct.pack("5i",*v),0)
