package e2e

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

// pictureLine is the write of a picture whose body has a name and exactly so many bytes, which do not compress.
func pictureLine(name string, bytes int) string {
	return fmt.Sprintf(`{"type":"picture","key":"scan-%x","kind":"picture","body":%s}`, crc32.ChecksumIEEE([]byte(name)), pictureBody(name, bytes))
}

func pictureBody(name string, bytes int) string {
	noise := make([]byte, bytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(noise) // it cannot fail
	head := fmt.Sprintf(`{"name":%q,"jpeg":"`, name)
	return head + base64.StdEncoding.EncodeToString(noise)[:bytes-len(head)-len(`"}`)] + `"}`
}

func TestTheLargestPictureComesBackAsItWasWritten(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	phones := site.enrol(server, "amal", "bea", "chen", "dara")
	amal := phones[0]
	amal.input(pictureLine("too large", event.MaxPicture+1))
	amal.input(pictureLine("x-ray", event.MaxPicture))
	amal.input(triage("red"))
	// Under the race detector, each of these steps takes many seconds of processor time.
	eventually(t, "one is refused, and two are local", func() bool { return len(amal.told("refused")) == 1 && len(amal.told("local")) == 2 })
	eventually(t, "the server has the picture", func() bool {
		return amal.told("stamped")[2].ID != "" || amal.told("safe")[2].ID != ""
	})
	eventually(t, "one is refused, and two are safe", func() bool { return len(amal.told("refused")) == 1 && len(amal.told("safe")) == 2 })
	if got := server.statusField("pictures"); got.Get("held").Int() != 1 || got.Get("missing").Int() != 0 || got.Get("unsafe").Int() != 0 {
		t.Errorf("the pictures stand at %s", got)
	}

	server.destroy()
	server = site.blank("second", server.address())
	eventually(t, "the site is whole", func() bool { return server.status().State == "whole" })
	if !strings.Contains(run(t, "export", "--data", server.dir), pictureBody("x-ray", event.MaxPicture)) {
		t.Error("the export lacks the picture's body")
	}
}
