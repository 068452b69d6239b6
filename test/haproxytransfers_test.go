//go:build browser

package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

// stubBehindHAProxy returns a connection to a balancer in front of one server that is always ready.
func stubBehindHAProxy(t *testing.T, serve http.HandlerFunc) net.Conn {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/-/balancer" {
			serve(w, r)
		}
	}))
	t.Cleanup(server.Close)
	conn, err := net.Dial("tcp", strings.TrimPrefix(behindHAProxy(t, server.URL), "http://"))
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

func TestHAProxyPassesOnTheCloseOfASmallRequest(t *testing.T) {
	arrived, closed := make(chan struct{}), make(chan bool, 1)
	conn := stubBehindHAProxy(t, func(_ http.ResponseWriter, r *http.Request) {
		close(arrived)
		select {
		case <-r.Context().Done():
			closed <- true
		case <-time.After(20 * time.Second):
			closed <- false
		}
	})
	_, err := io.WriteString(conn, "DELETE /files/k HTTP/1.1\r\nHost: any\r\n\r\n")
	must(t, err)
	<-arrived
	must(t, conn.Close())
	same(t, "whether the server saw the close", <-closed, true)
}

func TestHAProxyLetsAnUploadPauseForAsLongAsAServerDoes(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	conn := stubBehindHAProxy(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	_, err := fmt.Fprintf(conn, "PUT /files/k HTTP/1.1\r\nHost: any\r\nContent-Length: %d\r\n\r\n%s", size, make([]byte, size-1))
	must(t, err)
	time.Sleep(53 * time.Second)
	_, err = conn.Write([]byte{0})
	must(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	defer response.Body.Close()
	same(t, "the status", response.StatusCode, http.StatusOK)
}

// The AWS CLI skips a file in silence if its last attempt ends in a broken connection. HAProxy 2 fails this test.
func TestHAProxyTakesTheRestOfAnUploadWhoseServerHasDied(t *testing.T) {
	const size = 256 << 20
	conn := stubBehindHAProxy(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.CopyN(io.Discard, r.Body, 1<<20)
		panic(http.ErrAbortHandler)
	})
	_, err := fmt.Fprintf(conn, "PUT /files/k HTTP/1.1\r\nHost: any\r\nContent-Length: %d\r\n\r\n", size)
	must(t, err)
	step := make([]byte, 1<<20)
	for sent := 0; sent < size && err == nil; sent += len(step) {
		_, err = conn.Write(step)
	}
	must(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	must(t, response.Body.Close())
	same(t, "the status", response.StatusCode, http.StatusInternalServerError)
}

func TestHAProxySpellsHeadersAsS3Does(t *testing.T) {
	names := []string{
		"Accept-Ranges", "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language",
		"Content-Length", "Content-Range", "Content-Type", "Date", "ETag", "Expires", "Last-Modified", "Location",
		"Retry-After", "x-amz-meta-team",
	}
	conn := stubBehindHAProxy(t, func(w http.ResponseWriter, _ *http.Request) {
		for _, name := range names {
			w.Header()[name] = []string{"0"}
		}
	})
	_, err := io.WriteString(conn, "GET /files/k HTTP/1.1\r\nHost: any\r\nConnection: close\r\n\r\n")
	must(t, err)
	answer, err := io.ReadAll(conn)
	must(t, err)
	for _, name := range names {
		if !bytes.Contains(answer, []byte("\n"+name+": 0\r")) {
			t.Errorf("%s is not in %q", name, answer)
		}
	}
}

func TestHAProxyEndsAConnectionWhoseBodyWasRefused(t *testing.T) {
	conn := stubBehindHAProxy(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	_, err := io.WriteString(conn, "PUT /files/k HTTP/1.1\r\nHost: any\r\nContent-Length: 100\r\nExpect: 100-continue\r\n\r\n")
	must(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	must(t, response.Body.Close())
	same(t, "the status", response.StatusCode, http.StatusForbidden)
	same(t, "whether the connection ends", response.Close, true)
}

func TestHAProxyLeavesAFrozenServerAndKeepsItsRequests(t *testing.T) {
	var frozen atomic.Bool
	arrived, thaw := make(chan struct{}), make(chan struct{})
	first := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/held" {
			frozen.Store(true)
			close(arrived)
		}
		if frozen.Load() {
			<-thaw
		}
	}))
	t.Cleanup(first.Close)
	url := behindHAProxy(t, first.URL)
	status := func(path string) int {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url+path, nil)
		if err != nil {
			return 0
		}
		status, _ := send(r)
		return status
	}
	held, left := make(chan int, 1), make(chan struct{}, 1)
	go func() { held <- status("/held") }()
	<-arrived
	for giveUp := time.Now().Add(30 * time.Second); len(left) == 0 && time.Now().Before(giveUp); time.Sleep(250 * time.Millisecond) {
		go func() {
			if status("/new") == http.StatusServiceUnavailable { // there is no other server
				select {
				case left <- struct{}{}:
				default:
				}
			}
		}()
	}
	same(t, "how often the server was found left", len(left), 1)
	close(thaw)
	same(t, "the status of the request that it had", <-held, http.StatusOK)
}

func TestHAProxyEndsADownloadFromAServerThatHasStopped(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	body := content(0, 8<<20)
	must(t, errors.Join(c.user("s1").createBucket("files"), c.user("s1").put("files", "large", body)))
	c.Process("s1").Endpoint = behindHAProxy(t, c.Process("s1").Endpoint)
	response, err := http.DefaultTransport.RoundTrip(c.signed("s1", http.MethodGet, "files/large", nil))
	must(t, err)
	defer response.Body.Close()
	exited := make(chan error, 1)
	go func() { exited <- c.Terminate("s1") }()
	var got bytes.Buffer
	for err == nil { // so slowly that the end is still in the sockets when the server exits
		_, err = io.CopyN(&got, response.Body, 128<<10)
		time.Sleep(150 * time.Millisecond)
	}
	must(t, <-exited)
	if !bytes.Equal(got.Bytes(), body) {
		t.Errorf("got %d of %d bytes: %v", got.Len(), len(body), err)
	}
}

// withTLSBehindHAProxy runs the shipped file with only its addresses and paths changed.
func (c *cluster) withTLSBehindHAProxy() (url string) {
	t, dir, files := c.t, c.t.TempDir(), local.CertFiles(filepath.Dir(c.File))
	read := func(path string) []byte {
		text, err := os.ReadFile(path)
		must(t, err)
		return text
	}
	port, release, err := local.FreePorts(1)
	must(t, err)
	t.Cleanup(release)
	address := fmt.Sprint("127.0.0.1:", port)
	changes := []string{"bind :443", "bind " + address, "/etc/haproxy", dir}
	for i, endpoint := range c.Endpoints() {
		changes = append(changes, fmt.Sprintf("10.0.0.%d:9000", i+1), strings.TrimPrefix(endpoint, "https://"))
	}
	config := filepath.Join(dir, "haproxy.cfg")
	must(t, os.WriteFile(filepath.Join(dir, "baton.pem"), append(read(files.Cert), read(files.Key)...), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "haproxy.lua"), read(haproxyScript), 0o600))
	must(t, os.WriteFile(config, []byte(strings.NewReplacer(changes...).Replace(string(read(haproxyConfig)))), 0o600))
	haproxy := exec.Command("haproxy", "-db", "-f", config)
	haproxy.Env, haproxy.Stderr = append(os.Environ(), "BATON_CA="+c.CAFile), t.Output()
	haproxy.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, haproxy.Start())
	t.Cleanup(func() { _ = haproxy.Process.Kill(); _ = haproxy.Wait() })
	c.eventually(func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			err = conn.Close()
		}
		return err
	})
	return "https://" + address
}

func TestTheAWSCLIWorksThroughHAProxyWithTLS(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, TLS: true})
	url, dir := c.withTLSBehindHAProxy(), t.TempDir()
	settings := filepath.Join(dir, "config")
	command := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "aws", append([]string{"--endpoint-url", url}, args...)...)
		cmd.Dir = dir
		cmd.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+c.AccessKey, "AWS_SECRET_ACCESS_KEY="+c.SecretKey, "AWS_CA_BUNDLE="+c.CAFile,
			"AWS_DEFAULT_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE="+settings, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
		return cmd
	}
	aws := func(args ...string) string {
		t.Helper()
		out, err := command(args...).CombinedOutput()
		if err != nil {
			t.Fatalf("aws %.200v: %v\n%s", args, err, out)
		}
		return string(out)
	}
	want := content(1, 96<<20)
	must(t, errors.Join(os.WriteFile(filepath.Join(dir, "large"), want, 0o600), os.WriteFile(filepath.Join(dir, "small"), want[:9], 0o600)))
	must(t, os.WriteFile(settings, []byte("[default]\ns3 =\n  max_bandwidth = 24MB/s\n"), 0o600))
	aws("s3", "mb", "s3://files")

	var metadata []string
	for i := range 200 {
		metadata = append(metadata, fmt.Sprintf("k%d=v", i))
	}
	aws("s3", "cp", "small", "s3://files/tagged", "--metadata", strings.Join(metadata, ","))
	trust, err := certs.Trust(c.CAFile)
	must(t, err)
	c.Process("s1").Endpoint = url
	head, err := (&http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}).RoundTrip(c.signed("s1", http.MethodHead, "files/tagged", nil))
	must(t, err) // Python reads no answer with over 100 headers
	must(t, head.Body.Close())
	same(t, "the last metadata", head.Header.Get("X-Amz-Meta-K199"), "v")

	field := func(name, text string) string {
		return regexp.MustCompile(`"` + name + `": "(.*)"`).FindStringSubmatch(text)[1]
	}
	key := []string{"--bucket", "files", "--key", "parts"}
	key = append(key, "--upload-id", field("UploadId", aws(append([]string{"s3api", "create-multipart-upload"}, key...)...)))
	etag := field("ETag", aws(append([]string{"s3api", "upload-part", "--part-number", "1", "--body", "small"}, key...)...))
	parts := `{"Parts": [{"PartNumber": 1, "ETag": "` + etag + `"}]}`
	same(t, "the location", field("Location", aws(append([]string{"s3api", "complete-multipart-upload", "--multipart-upload", parts}, key...)...)), url+"/files/parts")

	// A server dies in the middle of a large upload.
	upload := command("s3", "cp", "large", "s3://files/large")
	progress, err := upload.StdoutPipe()
	must(t, err)
	upload.Stderr = t.Output()
	must(t, upload.Start())
	_, err = progress.Read(make([]byte, 1))
	must(t, errors.Join(err, c.Kill("s1")))
	_, err = io.Copy(io.Discard, progress)
	must(t, errors.Join(err, upload.Wait()))
	must(t, c.user("s2").expect("files", "large", want))
}
