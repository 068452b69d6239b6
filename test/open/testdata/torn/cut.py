"""A cluster whose machines keep their folders on cutfs (see cutfs/main.go). It is built on demand,
after one `go mod download` in cutfs/, unless CUTFS names the program. It needs root and /dev/fuse."""
from rig import *


class Disks:
    def __init__(self, path):
        os.makedirs(path)
        program = os.environ.get("CUTFS")
        if not program:
            program = path + ".cutfs"
            sh("go", "build", "-C", os.path.dirname(os.path.abspath(__file__)) + "/cutfs", "-buildvcs=false", "-o", program, ".")
        self.p = subprocess.Popen([program, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self("held")

    def __call__(self, *words):
        print(*words, file=self.p.stdin, flush=True)
        return json.loads(self.p.stdout.readline())


class CutCluster(Cluster):
    def __init__(self, *args, **kw):
        super().__init__(*args, **kw)
        self.fs = Disks(self.root + "/m")
        self.mounts.append(self.root + "/m")
        for n in self.names + ["c0", "c1", "c2", "tool"]:
            os.mkdir(f"{self.root}/m/{n}")
            os.symlink(f"{self.root}/m/{n}", f"{self.root}/{n}")

    def kill_all(self):
        self.fs("off")
        for n in self.procs:
            self.send(n, signal.SIGKILL)
        self.fs("fail")
        for p in self.procs.values():
            p.wait()

    def reboot(self, data, names, spare="^$"):
        sh("find", "/dev/shm", "-type", "f", "-delete")
        return self.fs("cut", random.randrange(1 << 30), data, names, spare)

    def start_all(self, but=()):
        self.local = threading.local()
        for i in range(3):
            f"c{i}" in but or self.start_control(i)
        for n in self.names:
            n in but or self.start(n)

    def close(self):
        if self.mounts:
            self.kill_all()
            super().close()
            self.fs.p.kill()


def quiet(c):
    """Waits until no journal or archive has been synced for 2 s."""
    for _ in range(30):
        c.fs("seen")
        time.sleep(2)
        if not any("journal" in path or "config" in path for path in c.fs("seen")):
            return
    raise SetUp("the cluster does not come to rest")


def order_until_held(c, syncs):
    c.procs["order"] = subprocess.Popen([BATON, "quota", "designs", "--files", "99999", "--cluster", c.file], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for _ in range(400):
        if len(c.fs("held")) == syncs:
            return
        time.sleep(0.005)
    raise SetUp(f"only these syncs wait: {c.fs('held')}")


class MinIO:
    """A store to move in from."""

    def __init__(self, port=PORT + 50):
        self.root, self.url = tempfile.mkdtemp(), f"http://127.0.0.1:{port}"
        self.file, self.info = self.root + "/old.json", {"format": 1, "access_key": "tester", "secret_key": "testersecret", "servers": [{"endpoint": self.url}]}
        json.dump(self.info, open(self.file, "w"))
        p = subprocess.Popen(["minio", "server", self.root + "/data", "--address", f"127.0.0.1:{port}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                             env={**os.environ, "HOME": self.root, "MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "testersecret", "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"})
        atexit.register(lambda: (p.kill(), p.wait(), shutil.rmtree(self.root)))
        self.client = S3(self.info, 10)

    def s3(self, _, method, path, **kw):
        return self.client(self.url, method, path, **kw)

    bucket = Cluster.bucket


class MoveIn:
    """An old store, a cluster, and a mirror whose state is on cutfs."""

    def __init__(self):
        self.old, self.c = MinIO(), Cluster().up()
        self.fs = Disks(self.c.root + "/m")
        self.c.mounts.append(self.c.root + "/m")
        self.old.bucket("designs")
        self.command = [BATON, "mirror", "--from", self.old.file, "--to", self.c.file, "--bucket", "designs", "--state", self.c.root + "/m/state"]

    def run(self):
        r = subprocess.run(self.command, capture_output=True, text=True, timeout=60)
        say("the mirror exits with", r.returncode, (r.stdout + r.stderr).strip()[-300:])
        return r.returncode

    def cut(self, nth, path, data, names):
        self.fs("hold", nth, path)
        p = subprocess.Popen(self.command)
        while not self.fs("held"):
            if p.poll() is not None:
                raise SetUp("the mirror made no such sync")
            time.sleep(0.01)
        self.fs("off"), p.kill(), self.fs("fail"), p.wait()
        say("the cut leaves", self.fs("cut", 1, data, names, "^$"))
