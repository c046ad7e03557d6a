package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/model/event"
)

func TestARecordReplacesOneFromManyRestartsAgoWithNoAlert(t *testing.T) {
	const api = -1
	for kind, writes := range map[string][2]event.Write{"triage": {outsideTriage("green"), outsideTriage("red")}, "vitals": {pressure(125), pressure(70)}} {
		for _, author := range []int{api, 0} {
			s, phones := working(t, "a", "b", "c")
			write := func(i int) {
				if author == api {
					must(s.server.Submit(fmt.Sprint("write ", i), writes[i]))
				} else {
					must(phones[author].Write(s.now, writes[i]))
				}
				s.syncAll()
			}
			write(0)
			for n := range event.SeenTerms + 1 {
				s.restart()
				s.wake(phones...)
				s.run(3 * time.Second)
				must(s.server.Submit(fmt.Sprint("note ", n), clinical("note", `{}`, event.Entity{Type: "patient", Key: "P-2"})))
				s.syncAll()
			}
			write(1)
			if alerts := s.patient().Alerts; len(alerts) > 0 {
				t.Errorf("%s by %v raises the alert %s", kind, author, alerts[0].Kind)
			}
		}
	}
}
