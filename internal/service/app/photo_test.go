package app

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/format/wire"
)

func TestAPictureCrossesOnlyToThePhoneThatShowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 256)
		author, reader := s.enrol("author", "A"), s.enrol("reader", "A")
		noise := make([]byte, 200_000)
		must(rand.Read(noise))
		jpeg := base64.StdEncoding.EncodeToString(noise)
		author.write("P", "register", `"body":{"name":"Amina","ward":"A"}`)
		named := author.write("P", "photo", `"body":{"picture":"k","text":"left shin"}`)
		show := func(a offline) Image { return ask[Image](a, "picture", `{"key":"k"}`) }

		reader.use(10*time.Second, onScreen)
		show(reader)
		reader.use(time.Second, onScreen)
		if got := show(reader); !strings.Contains(got.Lacks, "not reached the server") {
			t.Errorf("before it is written, the picture lacks %q", got.Lacks)
		}

		s.forgetSent()
		ask[string](author, "write", fmt.Sprintf(`{"type":"picture","key":"k","kind":"picture","body":{"jpeg":%q}}`, jpeg))
		if show(author).JPEG != jpeg {
			t.Error("its author cannot see it")
		}
		chart := ask[Chart](reader, "chart", `{"key":"P"}`)
		reader.use(15*time.Second, onScreen)
		if len(chart.Photos) != 1 || chart.Photos[0].Text != "left shin" {
			t.Errorf("the chart has the photos %+v", chart.Photos)
		}
		if sent := s.bytesSent(&wire.Chart{}) + s.bytesSent(&wire.Charts{}); sent > 10_000 {
			t.Errorf("%d bytes of charts were sent before anyone looked", sent)
		}
		show(reader)
		reader.use(time.Second, onScreen)
		if got := show(reader); got.JPEG != jpeg {
			t.Errorf("another phone is told %q", got.Lacks)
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
