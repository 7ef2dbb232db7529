"""Processor seconds a GB of the cipher, by where its input and output lie."""
import sys, time, numpy as np
from concurrent.futures import ThreadPoolExecutor
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
def al(n):
    a=np.ones(n+4096,'u1'); o=-a.ctypes.data%4096; return a[o:o+n]
N=1<<29; nonce=bytes(12); T=int(sys.argv[1]); bigs=[al(N+4096) for _ in range(T)]
def run(big,R):
    aes=AESGCM(bytes(32)); s=al(R+4096); s2=al(R+4096); sealed=al(R+4096); aes.encrypt_into(nonce,s[:R].data,b'',sealed[:R+16].data)
    def enc(p): aes.encrypt_into(nonce,p[:R].data,b'',s[:R+16].data)
    def enc_odd(p): aes.encrypt_into(nonce,p[16:R+16].data,b'',s[37:R+53].data)
    def enc_warm(p): aes.encrypt_into(nonce,s2[:R].data,b'',s[:R+16].data)
    def copy_enc(p): np.copyto(s2[:R],p[:R]); aes.encrypt_into(nonce,s2[:R].data,b'',s[:R+16].data)
    def copy_dec(p): np.copyto(s[:R+16],sealed[:R+16]); aes.decrypt_into(nonce,s[:R+16].data,b'',p[:R].data)
    def copy_dec_odd(p): np.copyto(s[37:R+53],sealed[:R+16]); aes.decrypt_into(nonce,s[37:R+53].data,b'',p[:R].data)
    def dec_copy(p): np.copyto(s[:R+16],sealed[:R+16]); aes.decrypt_into(nonce,s[:R+16].data,b"",s2[:R].data); np.copyto(p[:R],s2[:R])
    def copy(p): np.copyto(s[:R+16],sealed[:R+16])
    def touch_enc(p): p[:R:64].max(); enc(p)
    def touch(p): p[:R:64].max()
    def hash(p): blake3(p[:R].data).digest()
    out={}
    for f in enc,enc_odd,enc_warm,copy_enc,copy_dec,copy_dec_odd,dec_copy,copy,touch,touch_enc,hash:
        t=time.thread_time()
        for a in range(0,N,R): f(big[a:])
        out[f.__name__]=round((time.thread_time()-t)/N*1e9,2)
    return out
for R in 1<<19,1<<21,1<<23:
    print(T,R>>10,*(f"{k} {v}" for k,v in list(ThreadPoolExecutor(T).map(run,bigs,[R]*T))[0].items()))
