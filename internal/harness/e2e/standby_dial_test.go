package e2e

import (
	"net"
	"strings"
	"testing"
	"time"
)

func TestPhonesTryTheStandbyAfterTwoSecondsWithNoServer(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	url := site.prepareStandby("box")
	served := time.Now() // each phone has a server after this
	write("safe", 1, phones...)
	first.kill()

	box, err := net.Listen("tcp", strings.TrimPrefix(url, "https://"))
	check(t, err)
	defer box.Close()
	defer time.AfterFunc(patience, func() { _ = box.Close() }).Stop()
	call, err := box.Accept()
	check(t, err)
	defer call.Close()
	waited := time.Since(served)
	t.Log("the first call came after", waited)
	if waited < 2*time.Second {
		t.Error("that is too soon")
	}
}
