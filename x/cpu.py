import collections, re, subprocess, sys
role={int(l.split()[0]):l.split()[-1] for l in open(sys.argv[2]) if '--part' in l}
K=[("reclaim","try_to_free|shrink_node|compact_zone"),("copyup","ovl_copy_up"),("exit","do_exit"),("exec","execve"),("fork","kernel_clone"),("uffd","handle_userfault"),("cow","do_wp_page|do_cow_fault"),("ffault","filemap_map_pages|do_read_fault|filemap_fault"),("fault","exc_page_fault"),("madv","madvise"),("munmap","munmap|sys_brk"),("fuse","fuse_"),("ovllook","ovl_lookup"),("ovl","ovl_"),("seccomp","seccomp")]
D=[("gc","runtime.gcBg|runtime.gcDrain|runtime.gcAssist|bgsweep|bgscavenge"),("fillbase",r"base\).fill"),("mapbase",r"mapBase"),("own",r"readBlob.*copyPages"),("slots",r"disk\).read"),("install","copyIn"),("copyPages",r"copyPages"),("offwrite",r"disk\).write"),("offread",r"Stopped\).read"),("offload",r"Offload|offload|Stopped\).store"),("pager","sandbox/pager"),("upload",r"ewriter|pload"),("trial","[tT]rial"),("restore","[rR]estore"),("stubs","answerStart|stubs"),("meter",r"meter|\.look"),("notice","Notices|dispatch"),("limit","memlimit|guardCeil"),("process","sandbox/process|tracee"),("wb","WriteBack"),("names","DropNames"),("foot","Footprint"),("disk","sandbox/disk"),("jail","sandbox/jail"),("sweep","Sweep"),("gov","governor|policy"),("cgroup","sandbox/cgroup"),("cache","store/cache|store/pagecache"),("store","store/"),("sbx","internal/sandbox"),("rpc","net/http|connect|crypto/tls|grpc"),("sched","runtime.schedule|runtime.mcall|runtime.sysmon")]
L=[D[0],("copyup","[fF]ill|copyup"),("warm","[wW]arm"),("usual","[uU]sual"),("readq","ReadAt|gather|bulk"),("cache","store/|net/http"),("fuse","fuse"),D[-1]]
T=collections.defaultdict(collections.Counter); leaf=collections.Counter()
def add(head,fr):
    comm,pid=head.rsplit(None,1); pid=int(pid); st=" ".join(f[1] for f in fr); k=fr[0][0].startswith("ffff")
    if pid==0: return
    pick=lambda R,o:next((n for n,p in R if re.search(p,st)),o)
    who=role.get(pid) or ("prog" if re.match("python3|bash|git|grep|sha256|cat|dd|sed|find|xargs|sort|init|head|tail|cut|wc",comm) else "rest")
    c=(pick(K,"kother") if k else "user") if who=="prog" else pick(K[:1]+D,"other") if who=="daemon" else pick(K[:1]+L,"other") if who=="lazyfs" else re.sub(r"[/:-]?u?\d.*","",comm)[:9]
    T[who][c]+=1
    if k: leaf[fr[0][1][:22]+("<"+"<".join(f[1][:16] for f in fr[1:3]) if 'lock' in fr[0][1] else "")]+=1
head,fr=None,[]
for line in subprocess.Popen(["perf","script","-i",sys.argv[1],"-F","comm,pid,ip,sym","--no-inline"],stdout=subprocess.PIPE,stderr=subprocess.DEVNULL,text=True,errors="replace").stdout:
    if line[0]=="\t": fr.append([x.strip() for x in (line.split(None,1)+[""])[:2]])
    elif line.strip(): head,fr=line.strip(),[]
    elif fr: add(head,fr); fr=[]
u=49*8/100
for w,c in T.items(): print(w.upper(),round(sum(c.values())/u),*["%s:%d"%(n,v/u) for n,v in c.most_common(24) if v/u>=7])
print(*["%s:%d"%(n,v/u) for n,v in leaf.most_common(int(sys.argv[3]))])
