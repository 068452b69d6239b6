"""An application of the Go client, for the scripts: kit/app. It needs `go`, and a checkout in $SOURCE."""
from types import SimpleNamespace
from rig import *

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "kit"))
import goclient


class App:
    def __init__(self, pair, key, endpoints, ca=None):
        program, self.path = os.environ.get("APP") or goclient.build(f"{pair.dir}/app"), f"{pair.dir}/app{len(pair.others)}.socket"
        pair.others.append(subprocess.Popen([program, self.path, key["access_key"], key["secret_key"], ",".join(endpoints), *filter(None, [ca])]))
        until(lambda: os.path.exists(self.path), 20, "the application")

    def __call__(self, method, path, query={}, headers={}, body=b"", **how):
        """One call of the SDK. `how` has further fields of an order."""
        bucket, _, key = path[1:].partition("/")
        with socket.socket(socket.AF_UNIX) as sock:
            sock.connect(self.path)
            sock.sendall(json.dumps({**dict(Method=method, Bucket=bucket, Key=key, Query=query, Headers=headers, Size=len(body), Timeout=60), **how}).encode() + b"\n" + body)
            stream = sock.makefile("rb")
            r = json.loads(stream.readline())
            return SimpleNamespace(status=r["Status"], error=r["Error"], indeterminate=r["Indeterminate"], body=stream.read(r["Size"]),
                                   headers={name.lower(): values[0] for name, values in (r["Headers"] or {}).items()})
