package routing

import (
	"bufio"
	"bytes"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"baton.example/baton/internal/gateway"
	frontend "baton.example/baton/internal/s3"
)

func TestAnUploaderThatHangsUpAfterItsRefusalCausesNoPanic(t *testing.T) {
	c := start(t)
	var logged bytes.Buffer
	closed := make(chan struct{}, 1)
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener = c.newGateway(gateway.MaxKept).Server(), frontend.Corkable(server.Listener)
	server.Config.ErrorLog = log.New(&logged, "", 0)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			closed <- struct{}{}
		}
	}
	server.Start()
	defer server.Close()
	var whole bytes.Buffer
	r := c.signed(http.MethodPut, server.URL+"/"+bucket+"/k", bytes.NewReader(make([]byte, 120_000)), "If-None-Match: *")
	c.must(r.Write(&whole))
	for range 10 {
		conn, err := net.Dial("tcp", r.Host)
		c.must(err)
		_, err = conn.Write(whole.Bytes()[:whole.Len()/2])
		c.must(err)
		_, err = bufio.NewReader(conn).ReadString('\n')
		c.must(err)
		c.must(conn.(*net.TCPConn).SetLinger(0))
		c.must(conn.Close())
		<-closed
	}
	if logged.Len() > 0 {
		t.Errorf("the gateway has logged %.200s", logged.String())
	}
}
