package app

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store/memstore"
)

// readStore is all that a thief could get from a store's live records: their keys and bytes, whatever inflates from any
// place in them, and the entries of every run and, as if he had a server's key too, of every snapshot. It also counts the records that it decoded, by kind.
func readStore(t *testing.T, st *memstore.Store, kinds map[string]int) (found []byte) {
	show := func(entries []event.Entry) {
		for _, e := range entries {
			found = fmt.Appendf(found, "%v %s\n", e.Entities, e.Body)
		}
	}
	for key := range st.List() {
		value := must(st.Get(key))
		found = append(append(found, key...), value...)
		var r run.Run
		var part directory.Part
		switch {
		case share.IsKey(key):
			kinds["share"]++
		case runstore.IsKey(key):
			if err := pack.Load(st, key, &r); err != nil {
				t.Fatal(err)
			}
			show(must(r.Open()))
			kinds["run"]++
		case directory.IsKey(key):
			if err := pack.Load(st, key, &part); err != nil {
				t.Fatal(err)
			}
			for _, chart := range (directory.Guide{}).With(directory.Key{}.Unlock(part)).Snapshot().Charts {
				show(chart.Entries())
				kinds["chart in a snapshot"]++
			}
		default:
			for i := range value {
				inflated, _ := pack.Inflate(value[i:], math.MaxInt32)
				found = append(found, inflated...)
			}
		}
	}
	return found
}

// A week is a site whose apps are opened for a while at each shift.
type week struct {
	*testSite
	apps []offline
}

const weekPage = 16

// shift fills some pages, and gives the apps that are open time to save.
func (w *week) shift(pages int, inCare ...string) {
	for range pages {
		for _, key := range inCare {
			w.write(patient(key), "vitals", `{"pulse":80}`)
		}
		for range weekPage - len(inCare) {
			noise := make([]byte, 400) // a small page would stay plain
			rand.Read(noise)
			w.write(event.Entity{Type: "stores", Key: "S-1"}, "note", fmt.Sprintf(`{"text":"%x"}`, noise))
		}
		w.useAll(time.Second)
	}
	w.useAll(2 * saveEvery)
}

func (w *week) useAll(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		for _, a := range w.apps {
			if a.host != nil {
				a.use(time.Millisecond, onScreen)
			}
		}
	}
}

// rest switches everything off for a while, which takes the test no time.
func (w *week) rest(d time.Duration) {
	for _, a := range w.apps {
		a.Close()
	}
	w.stop()
	time.Sleep(d)
	w.start()
	for n, a := range w.apps {
		w.apps[n] = w.open(Config{Store: a.records, Cache: a.cache})
	}
	w.useAll(5 * time.Second)
}

func TestALostAppTellsNothingOfAPatientWhoLeftTwoDaysAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &week{testSite: newTestSite(t, weekPage)}
		for n := range 7 {
			w.apps = append(w.apps, w.enrol(fmt.Sprint("nurse-", n), []string{"A", "B"}[n%2]))
		}
		kinds := map[string]int{}
		expect := func(want bool, n int, secrets ...string) {
			t.Helper()
			a := w.apps[n]
			found := append(readStore(t, a.records, kinds), readStore(t, a.cache, kinds)...)
			for _, secret := range secrets {
				if bytes.Contains(found, []byte(secret)) != want {
					t.Errorf("%q is in the stores of phone %d: %v", secret, n, !want)
				}
			}
		}

		w.write(patient("P-stays"), "register", `{"name":"Dara Novak","ward":"A"}`)
		w.apps[0].write("P-own", "register", `"body":{"name":"Amina Yusuf","ward":"A"}`)
		w.apps[0].write("P-own", "note", `"body":{"text":"fears her landlord"}`)
		w.write(patient("P-other"), "register", `{"name":"Bruno Okello","ward":"B"}`)
		w.write(patient("P-other"), "note", `{"text":"hid in the mill"}`)
		secrets := []string{"Amina Yusuf", "fears her landlord", "Bruno Okello", "hid in the mill"}
		w.shift(40, "P-stays", "P-own", "P-other")
		expect(true, 0, secrets...)

		// The last phone hears of their leaving only at the next shift.
		const late = 6
		w.apps[late].Close()
		w.apps[0].write("P-own", "discharge", `"body":{"outcome":"home"}`)
		w.write(patient("P-other"), "discharge", `{"outcome":"home"}`)
		w.shift(1)
		for range 4 {
			w.rest(12 * time.Hour)
			w.shift(20, "P-stays")
		}
		w.write(patient("P-planted"), "register", `{"name":"Chen Wei","ward":"B"}`)
		w.write(patient("P-planted"), "note", `{"text":"walked all night"}`)
		w.write(patient("P-planted"), "discharge", `{"outcome":"home"}`)
		w.shift(1)
		for n := range w.apps {
			expect(false, n, secrets...)
			expect(true, n, "Chen Wei", "walked all night", "Dara Novak")
		}
		if len(kinds) != 3 {
			t.Errorf("the stores had only %v", kinds)
		}
	})
}
