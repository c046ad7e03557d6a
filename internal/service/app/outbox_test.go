package app

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// keysWith lists the records that have some text.
func keysWith(st *memstore.Store, text string) (keys []string) {
	for key := range st.List() {
		if bytes.Contains(must(st.Get(key)), []byte(text)) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (a offline) takePictures(count int) {
	for n := range count {
		ask[event.ID](a, "write", fmt.Sprintf(`{"type":"picture","key":"p%d","kind":"picture","body":{"jpeg":%q}}`, n, strings.Repeat("JPEG", 100_000)))
	}
}

func (c *crew) wantAllergySaved(id event.ID) {
	c.t.Helper()
	if state, theirs := c.amal.chartOf("P-1").States[id], must(c.truth().Summary("P-1")); state != event.Safe || len(theirs.Allergies) != 1 {
		c.t.Errorf("the allergy is labelled %q, and the server has %v", state, theirs.Allergies)
	}
}

func TestAWriteThatTheOutboxLosesIsSentFromItsChart(t *testing.T) {
	for _, openFor := range []time.Duration{0, time.Minute} {
		withCrew(t, func(_ *testing.T, c *crew) {
			var id event.ID
			c.outOfReach(func(a offline) {
				a.settle()
				id = a.write("P-1", "allergy", `"body":{"substance":"penicillin"}`)
				a.use(openFor, onScreen)
			})
			c.amal.records.Delete(keysWith(c.amal.records, "penicillin")[0])
			c.returns()
			c.wantAllergySaved(id)
		})
	}
}

func TestAnUnreadableWriteIsSentFromItsChart(t *testing.T) {
	withCrew(t, func(_ *testing.T, c *crew) {
		c.stop()
		id := c.amal.write("P-1", "allergy", `"body":{"substance":"penicillin"}`)
		c.amal.takePictures(6) // so that it is no longer in the engine's memory
		bad := keysWith(c.amal.records, "penicillin")[0]
		c.amal.records.FailReads(func(key string) bool { return key == bad })
		c.start()
		c.work(time.Minute)
		c.wantAllergySaved(id)
	})
}

func TestTheAuthorIsToldOfALostWriteThatHasNoCopy(t *testing.T) {
	withCrew(t, func(t *testing.T, c *crew) {
		var id event.ID
		c.outOfReach(func(a offline) {
			id = a.write("P-1", "allergy", `"body":{"substance":"penicillin"}`)
			a.use(time.Minute, onScreen)
		})
		c.amal.records.Delete(keysWith(c.amal.records, "penicillin")[0])
		for key := range c.amal.cache.List() {
			if strings.HasPrefix(key, "chart/") {
				c.amal.cache.Delete(key)
			}
		}
		c.returns()
		if got := c.amal.inboxText(); !strings.Contains(got, "damaged") || ask[Status](c.amal, "status", "null").Local != 1 {
			t.Fatalf("it is not counted, or the inbox says %q", got)
		}
		ask[any](c.amal, "dismiss", fmt.Sprintf("%q", id))
		if status := ask[Status](c.amal, "status", "null"); status.Local+status.Inbox > 0 {
			t.Errorf("once that is acknowledged, the status is %+v", status)
		}
	})
}

func TestScreensReadNoWaitingPicture(t *testing.T) {
	a := newOffline(t)
	a.write("P-1", "register", `"body":{"name":"Omar"}`)
	a.takePictures(12)
	a.settle()
	pictures := strings.Join(keysWith(a.records, "JPEGJPEG"), " ")
	var reads atomic.Int32
	a.records.FailReads(func(key string) bool {
		if strings.Contains(pictures, key) {
			reads.Add(1)
		}
		return false
	})
	a.write("P-1", "drug_dose", morphineDose)
	a.chartOf("P-1")
	for _, screen := range []string{"handover", "inbox", "board"} {
		ask[any](a, screen, "null")
	}
	if reads.Load() > 0 {
		t.Errorf("they read %d", reads.Load())
	}
}
