package server_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func (s *site) takePicture(p *phone.Phone, bytes int) {
	noise := make([]byte, bytes*3/4)
	must(s.random.Read(noise))
	body := fmt.Appendf(nil, `{"data":%q}`, base64.StdEncoding.EncodeToString(noise))
	must(p.Write(s.now, event.Write{Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Kind: "picture", Body: body}))
	s.run(10 * time.Second)
}

func TestARevokedPhonesPictureOutlivesItAndTheServerUnderReview(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "stolen")
	s.putAway(phones[3])
	check(t, s.server.Revoke("stolen"))
	s.takePicture(phones[3].Phone, event.MaxBody+1<<20)
	want := phones[3].Outbox()[0].ID
	s.wake(phones[3])
	s.run(30 * time.Second)
	s.replace()
	s.wake(phones[:3]...)
	s.run(30 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(1)))
	s.run(30 * time.Second)
	if e := must(s.server.EventReader(want)()); len(e.Body) < event.MaxBody || e.CheckBlob() != nil {
		t.Errorf("the picture has %d bytes", len(e.Body))
	}
}

func TestAPictureUnderReviewTakesNoRecordsRoom(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "stolen")
	s.putAway(phones[3])
	check(t, s.server.Revoke("stolen"))
	s.takePicture(phones[3].Phone, 9<<20)
	s.takePicture(phones[3].Phone, event.LeastPicture) // beyond the room for pictures
	s.writeOn([]*phone.Phone{phones[3].Phone}, 1)
	outbox := phones[3].Outbox()
	s.wake(phones[3])
	s.run(30 * time.Second)
	s.replace()
	s.wake(phones[:3]...)
	s.run(30 * time.Second)
	if got := s.server.HeldForReview().IDs(); !slices.Equal(got, []event.ID{outbox[0].ID, outbox[2].ID}) {
		t.Errorf("%v outlived the server, and not the first picture and the record", got)
	}
}

func TestAnExportWaitsForThePicturesOfARebuild(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "d")
	s.passes = func(m wire.Message) bool { _, asks := m.(*wire.AskBlob); return !asks }
	s.takePicture(phones[0].Phone, 1<<20)
	s.replace()
	s.connect(s.phones...)
	s.run(time.Second)
	if st := s.server.Snapshot().Standing(); st.Unsettled() || !st.Pictures.Coming {
		t.Fatalf("the records are %s, and the pictures %+v", st.State, st.Pictures)
	}
	if st := s.server.ExportSnapshot().Standing(); !st.Unsettled() {
		t.Errorf("an export says %s while a picture is coming", st.State)
	}
}

func TestAPictureKeepsItsPositionThroughAReviewAndAnImport(t *testing.T) {
	s := newSite(t, server.Config{PageSize: 16}, make([]phone.Config, 7)...)
	night, day := s.phones[:3], s.phones[3:]
	s.writeOn(day, 2)
	s.syncAll()
	for _, p := range day {
		s.unplug(p)
	}
	for _, bytes := range []int{2 * event.LeastPicture, 200_000} {
		s.takePicture(night[0], bytes)
		s.writeOn(night, 10)
	}
	s.syncAll()
	before := s.history()
	s.replaceAndRevoke(day)
	s.connect(night...)
	s.run(20 * time.Second)
	check(t, s.server.AcceptEvents(s.expectReview(22)))
	s.expectHistory(before)

	next := s.successor(5)
	next.importText(strings.Join(s.exportLines(), ""))
	next.expectHistory(before)
	if pictures := next.server.Status().Pictures; pictures.Held != 2 || pictures.Missing > 0 {
		t.Errorf("the pictures are %+v", pictures)
	}
}

func TestWhatAwaitsReviewInNoWrapperCountsAsLostWithTheServer(t *testing.T) {
	s, phones := working(t, "a", "b", "c", "stolen")
	s.putAway(phones[3])
	check(t, s.server.Revoke("stolen"))
	s.takePicture(phones[3].Phone, 9<<20)
	s.takePicture(phones[3].Phone, event.LeastPicture) // beyond the room for pictures
	first := phones[3].Outbox()[0].ID
	s.wake(phones[3])
	s.run(30 * time.Second)
	warned := func(x server.Exposure) bool { return strings.Contains(strings.Join(x.Warnings, " "), "await review") }
	if x := s.server.Exposure(); x.Server != 1 || !warned(x) {
		t.Errorf("%d would be lost, and the warnings are %q", x.Server, x.Warnings)
	}
	check(t, s.server.AcceptEvents([]event.ID{first}))
	s.run(30 * time.Second)
	if x := s.server.Exposure(); x.Server != 0 || warned(x) {
		t.Errorf("with room for its wrappers, %d would be lost, and the warnings are %q", x.Server, x.Warnings)
	}
}
