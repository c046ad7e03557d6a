package app

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

type shownPicture struct {
	Image
	file []byte
}

// show asks for a picture as a screen does.
func (a offline) show(key string) shownPicture { return a.glance(PictureQuery{Key: key, Fetch: true}) }

func (a offline) glance(q PictureQuery) (shown shownPicture) {
	head, file, _ := bytes.Cut(must(a.Call("picture", []byte(asJSON(q)))), []byte{beforeFile})
	must(0, json.Unmarshal(head, &shown.Image))
	shown.file = file
	return shown
}

func TestAPictureCrossesOnlyToThePhoneThatShowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 256)
		author, reader := s.enrol("author", "A"), s.enrol("reader", "A")
		noise := make([]byte, 200_000)
		must(rand.Read(noise))
		author.write("P", "register", `"body":{"name":"Amina","ward":"A"}`)
		named := author.write("P", "photo", `"body":{"picture":"k","text":"left shin"}`)
		show := func(a offline) shownPicture { return a.show("k") }

		reader.use(10*time.Second, onScreen)
		show(reader)
		reader.use(time.Second, onScreen)
		if got := show(reader); !strings.Contains(english.Of(got.Lacks), "not reached the server") {
			t.Errorf("before it is written, the picture lacks %q", english.Of(got.Lacks))
		}

		s.forgetSent()
		ask[string](author, "write", fmt.Sprintf(`{"type":"picture","key":"k","kind":"picture","body":{"jpeg":%q}}`, base64.StdEncoding.EncodeToString(noise)))
		if !bytes.Equal(show(author).file, noise) {
			t.Error("its author cannot see it")
		}
		chart := ask[Chart](reader, "chart", `{"key":"P"}`)
		reader.use(15*time.Second, onScreen)
		if len(chart.Photos) != 1 || chart.Photos[0].Text != "left shin" {
			t.Errorf("the chart has the photos %+v", chart.Photos)
		}
		for _, key := range []string{"k", "never", "k", "never"} {
			reader.use(askAgain, onScreen)
			if got := reader.glance(PictureQuery{Key: key}); len(got.file) > 0 {
				t.Errorf("%s was fetched unasked", key)
			}
		}
		if here, never := reader.glance(PictureQuery{Key: "k"}), reader.glance(PictureQuery{Key: "never"}); here.Late || !never.Late {
			t.Errorf("the one that the server has is late: %t, and the one that it lacks: %t", here.Late, never.Late)
		}
		if sent := s.bytesSent(&wire.Chart{}) + s.bytesSent(&wire.Charts{}); sent > 10_000 {
			t.Errorf("%d bytes of charts were sent before anyone looked", sent)
		}
		show(reader)
		reader.use(time.Second, onScreen)
		if got := show(reader); !bytes.Equal(got.file, noise) {
			t.Errorf("another phone is told %q", english.Of(got.Lacks))
		}
		if keys := reader.boardKeys(); len(keys) != 1 || len(ask[Found](reader, "find", `"k"`).Matches) > 0 {
			t.Errorf("the picture is taken for a patient: %q", keys)
		}

		author.write("P", "correction", fmt.Sprintf(`"body":{"target":"%s","reason":"another patient"}`, named))
		if photos := ask[Chart](author, "chart", `{"key":"P"}`).Photos; len(photos) > 0 {
			t.Errorf("a struck photo is shown: %+v", photos)
		}
	})
}

func TestAPhotoIsNotSavedUntilItsPictureIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 256)
		s.budget = 60_000
		author := s.enrol("author", "A")
		s.enrol("second", "A")
		s.enrol("third", "A")
		photo := func(key string, bytes int) event.ID {
			noise := make([]byte, bytes)
			must(rand.Read(noise))
			ask[string](author, "write", fmt.Sprintf(`{"type":"picture","key":%q,"kind":"picture","body":{"jpeg":%q}}`, key, base64.StdEncoding.EncodeToString(noise)))
			return author.write("P", "photo", fmt.Sprintf(`"body":{"picture":%q}`, key))
		}
		fits, waits := photo("small", 100), photo("large", 60_000) // any larger would take a pooled zipper, which must stay in one bubble
		author.use(time.Minute, onScreen)
		if left := author.outbox(); len(left) != 1 || left[0].Event.Entities[0].Key != "large" {
			t.Fatalf("%d writes are not safe, and only the large picture should have no room", len(left))
		}
		if states := ask[Chart](author, "chart", `{"key":"P","lines":10}`).States; states[fits] != event.Safe || states[waits] != event.Stamped {
			t.Errorf("the photo that had room is %s, and the one that had none %s", states[fits], states[waits])
		}
		if receipt := ask[Status](author, "status", "null").Last; receipt != event.Stamped {
			t.Errorf("the receipt says %s", receipt)
		}
	})
}
