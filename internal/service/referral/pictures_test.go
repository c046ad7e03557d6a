package referral

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

var (
	chest = []byte("\x89PNG\r\n\x1a\nchest")
	thigh = []byte("\xff\xd8\xffthigh")
)

func (h *hospital) gatherWith(chosen Chosen) Contents {
	return must(Gather(h.site(), h.server.Site, h.chart("P"), Cover{From: h.server.SiteName, Made: h.Now.UnixMilli()}, chosen))
}

func (h *hospital) referWith(chosen Chosen) Contents {
	made := must(Seal(h.gatherWith(chosen), h.signer()))
	return must(Open(made.File, made.Code))
}

// pictures gives the words and the file of each photo that stands.
func (h *hospital) pictures() (all []string) {
	for _, photo := range record.History(h.chart("P").Timeline).Of(record.KindPhoto) {
		for _, e := range h.Entries {
			if e.Kind == record.KindPicture && e.Entities[0].Key == photo.Picture().Key {
				all = append(all, fmt.Sprintf("%s %q", photo.Field("text"), record.ImageIn(e.Body).File))
			}
		}
	}
	return all
}

func withTwoPhotos(t *testing.T) (from, to *hospital, ofChest event.ID) {
	from, to = twoHospitals(t)
	ofChest = from.Write(1, "P", "photo", `{"picture":"c","text":"Chest"}`)
	from.Write(1, "P", "photo", `{"picture":"t","text":"Thigh"}`)
	return from, to, ofChest
}

func TestChosenPicturesTravelAndCountOnce(t *testing.T) {
	from, to, _ := withTwoPhotos(t)
	want := []string{fmt.Sprintf("Chest %q", chest), fmt.Sprintf("Thigh %q", thigh)}

	one := from.referWith(Chosen{"c": chest})
	to.expect("what the first file lacks", one.Cover.Lacks, []string{LacksAttachments})
	to.admit(one)
	to.expect("the pictures", to.pictures(), want[:1])
	to.expect("new in the same file", to.admit(one).New, 0)

	from.Write(1, "P", "note", `{"text":"and the other"}`)
	both := from.referWith(Chosen{"c": chest, "t": thigh})
	to.expect("the second is complete", both.Cover.Complete, true)
	to.expect("what it lacks for a reader that takes no pictures", both.asSent().Cover.Lacks, []string{LacksAttachments})
	to.admit(both)
	to.admit(from.referWith(nil))
	to.expect("the pictures after three files", to.pictures(), want)

	sentBack := Chosen{}
	for i, photo := range record.History(to.chart("P").Timeline).Of(record.KindPhoto) {
		sentBack[photo.Picture().Key] = [][]byte{chest, thigh}[i]
	}
	onward := to.referWith(sentBack)
	third := newHospital(t, "City")
	third.Now = to.Now
	third.admit(onward)
	third.expect("at a third site", slices.Sorted(slices.Values(third.pictures())), want)
	from.admit(onward)
	from.expect("photos where they were taken", len(record.History(from.chart("P").Timeline).Of(record.KindPhoto)), 2)
}

func TestAPictureThatWasCorrectedNeverTravelsAndItsCopyIsQuestioned(t *testing.T) {
	from, to, ofChest := withTwoPhotos(t)
	to.admit(from.referWith(Chosen{"c": chest}))
	from.Write(1, "P", "correction", `{"target":"%s","reason":"another patient"}`, ofChest)
	later := from.referWith(Chosen{"c": chest})
	to.expect("pictures in the later file", len(later.Pictures), 0)
	to.admit(later)
	alerts := to.chart("P").Alerts
	if len(alerts) != 1 || !strings.Contains(english.Of(alerts[0].Text), "Chest") {
		t.Errorf("the receiver's alerts: %+v", alerts)
	}
}

func TestAFileWithWrongOrTooManyPicturesIsRefusedWhole(t *testing.T) {
	from, to, _ := withTwoPhotos(t)
	refusal := func(err error) string { return fmt.Sprint(english.Error(err)) }

	swapped := from.gatherWith(Chosen{"c": chest})
	swapped.Pictures[0].File = thigh
	made := must(Seal(swapped, from.signer()))
	if _, err := Open(made.File, made.Code); !strings.Contains(refusal(err), "damaged") {
		t.Errorf("a picture that is not the one that was signed: %s", refusal(err))
	}
	if _, err := to.planWith(from.referWith(Chosen{"c": []byte("no picture")}), nil); !strings.Contains(refusal(err), "damaged") {
		t.Errorf("a picture that is no image: %s", refusal(err))
	}
	half := append(slices.Clone(thigh), bytes.Repeat([]byte{0}, MostPictureBytes/2)...)
	if _, err := Seal(from.gatherWith(Chosen{"c": half, "t": half}), from.signer()); !strings.Contains(refusal(err), "25 MB") {
		t.Errorf("too many: %s", refusal(err))
	}
}
