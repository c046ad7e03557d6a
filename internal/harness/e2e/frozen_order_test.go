//go:build unix

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"
)

// postPressure sends a blood pressure through the API, and returns the status of the answer, or 0 if there is none.
func (s *server) postPressure(client *http.Client, secret string, systolic int) int {
	body := fmt.Sprintf(`{"type":"patient","key":"P-1","kind":"vitals","body":{"systolic":%d}}`, systolic)
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.url+"/api/v1/writes", strings.NewReader(body))
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+secret)
	request.Header.Set("Idempotency-Key", fmt.Sprint(systolic))
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // so that the connection is used again
	return response.StatusCode
}

func TestAWriteSentToAFrozenLeaderIsNotPutBeforeItsSparesWrites(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	secret := strings.TrimSpace(run(t, "token", "--data", first.dir, "--name", "monitor"))
	second := site.blank("second", anyPort, "--peer", first.url)
	first.awaitLog("phones are told")
	write("safe", 1, phones...)
	second.awaitCopy(3)

	client := first.client()
	client.Transport.(*http.Transport).DisableKeepAlives = false
	if status := first.postPressure(client, secret, 130); status != http.StatusCreated {
		t.Fatalf("the first write was answered with %d", status)
	}

	check(t, first.cmd.Process.Signal(syscall.SIGSTOP))
	eventually(t, "the spare has made a write safe", func() bool { return second.postPressure(client, secret, 125) == http.StatusCreated })
	answered := make(chan int)
	go func() { answered <- first.postPressure(client, secret, 70) }()
	time.Sleep(200 * time.Millisecond) // so that the request is waiting when the server wakes
	check(t, first.cmd.Process.Signal(syscall.SIGCONT))
	<-answered // a refusal is as good as a later stamp

	eventually(t, "the write is safe", func() bool {
		return second.postPressure(client, secret, 70) == http.StatusCreated || first.postPressure(client, secret, 70) == http.StatusCreated
	})
	leader, _ := settle(first, second, "whole", 6)
	if last := decodeLines[exported](t, leader.export())[5]; string(last.Body) != `{"systolic":70}` {
		t.Errorf("the history is\n%s", leader.export())
	}
}
