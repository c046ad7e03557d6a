//go:build unix

package story

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// pictureLimit is the most bytes in a picture's body, as docs/reference/commands.md states it.
const pictureLimit = 16 << 20

// Pictures is the acts about pictures, for a site with RaidedWards.
func Pictures() []Act {
	return []Act{{"pictures are taken, and most phones are lost", (*site).picturesAreTaken}}
}

func (p *phone) takePicture(body string, bar record.Bar) client.Write {
	w := client.NewWrite(client.Patient("P-pictured"), record.Picture, body)
	w.Bar = bar
	p.Send(w)
	return w
}

// picturesAreTaken writes a record behind some pictures, and lets the phones sync. It then tries a rebuild from a fifth of
// them, and from too few to return any picture.
func (s *site) picturesAreTaken() {
	v := s.servers[0]
	for len(s.phones) < raidedPhones {
		s.enrol(v, fmt.Sprint("phone-", len(s.phones)))
	}
	s.quiet()
	author := s.draw(1)[0]
	s.expect(15, "a picture that is too large is refused", author.reaches(author.takePicture(s.largeBody(pictureLimit+1), record.Malformed), record.Refused))
	var writes []client.Write
	for _, size := range []int{10_000, 400_000, 400_000, 400_000, 2 << 20, pictureLimit} {
		writes = append(writes, author.takePicture(s.largeBody(size), ""))
	}
	for _, w := range append(writes, author.write("P-pictured", `{}`, "")) {
		s.expect(15, "pictures, and the record behind them, become safe", author.reaches(w, record.Safe))
	}
	fifth := (len(s.phones) + 4) / 5
	s.expect(15, "the site comes to say that a fifth of the phones return every picture", s.picturesCanLose(v, len(s.phones)-fifth))
	time.Sleep(2 * syncPeriod) // for the records
	s.fault(record.Fault{What: "every phone killed at once"})
	killPhones(s.phones...)
	s.destroy(v)

	s.tryRaid("a random fifth", s.draw(fifth))
	s.tryWithoutPictures(s.draw(2))

	s.work(s.phones...)
	s.watch()
	s.serve(v)
	s.recovers(v)
}

// picturesCanLose waits for a server to say that its pictures would outlive so many phones.
func (s *site) picturesCanLose(v *server, phones int) error {
	for deadline := time.Now().Add(patience); ; s.pause(time.Second) {
		var status struct {
			Said struct {
				CanLose int `json:"pictures_can_lose"`
			} `json:"if_server_died"`
		}
		must(json.Unmarshal([]byte(s.run("status", "--json", "--data", v.dir)), &status))
		if said := status.Said.CanLose; said >= phones || time.Now().After(deadline) {
			return unless(said >= phones, "it says that they could lose %d phones, and not %d", said, phones)
		}
	}
}

// tryWithoutPictures has copies of some phones meet a blank server. They are enough for the records, and not for the pictures.
func (s *site) tryWithoutPictures(spared []*phone) {
	v := s.servers[0]
	copies := s.startTrial(v, spared)
	s.expect(4, "a rebuild ends", s.await(v, func(status client.Status) bool { return len(status.Unheard) > 0 && hasHeard(status, copies) }))
	for _, p := range without(s.phones, spared...) {
		s.run("write-off", "phone", "--data", v.dir, p.name)
	}
	s.expect(15, "missing pictures leave the records whole, and are listed", s.await(v, func(status client.Status) bool {
		return status.State == record.Whole && slices.ContainsFunc(status.Except, func(line string) bool { return strings.Contains(line, "pictures") })
	}))
	for _, path := range []string{"board", "blood", "charts/patient/P-pictured"} {
		s.expect(15, "no missing picture makes a read refuse", s.answers(v.api, path, http.StatusOK))
	}
	killPhones(copies...)
	s.destroy(v)
}
