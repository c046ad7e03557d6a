package kit_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"lifeboat/internal/storage/kit"
)

var founded = time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)

func newKit(t testing.TB, seed byte, hosts ...string) *kit.Kit {
	t.Helper()
	k, err := kit.New("Ridgeback", hosts, founded, rand.NewChaCha8([32]byte{seed}))
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func newIdentity(t testing.TB, k *kit.Kit, seed byte) *kit.Identity {
	t.Helper()
	id, err := k.NewIdentity(rand.NewChaCha8([32]byte{seed}))
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func TestRetypedKitsReadTheSame(t *testing.T) {
	k := newKit(t, 1, "clinic.example")
	k.Name = "上海 Tent 2" // in UTF-16, its first character has the byte of a line feed
	text := string(k.Marshal())
	head, code, _ := strings.Cut(text, "\n")
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(text)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for name, typed := range map[string]string{
		"as written":      text,
		"printable":       string(k.Printable()),
		"BOM and CRLF":    "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n\r\n"),
		"lower case":      strings.ToLower(text),
		"hyphens":         strings.ReplaceAll(text, " ", "-"),
		"one long line":   head + "\n" + strings.Join(strings.Fields(code), ""),
		"lookalikes":      strings.NewReplacer("0", "o", "1", "l").Replace(text),
		"UTF-16":          string(wide),
		"lines with no #": code,
		"title with no #": strings.Replace(text, "#", "", 1),
	} {
		if got, err := kit.Parse([]byte(typed)); err != nil || !reflect.DeepEqual(got, k) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestAKitIsFoundInWhateverSurroundsIt(t *testing.T) {
	k := newKit(t, 1, "clinic.example")
	eachLine := func(prefix, text string) string { return prefix + strings.ReplaceAll(text, "\n", "\n"+prefix) }
	for _, text := range []string{string(k.Marshal()), string(k.Printable())} {
		for name, sent := range map[string]string{
			"greeting":       "Hello Amina, here is the Lifeboat kit 2 of us asked for. It starts GHC2.\n\n" + text,
			"signature":      text + "\n-- \nBen Okafor, logistics, +1 555 0100\nSent from my phone",
			"chat":           eachLine("[06/01/2027, 10:32] Ben: ", text),
			"quoted reply":   text + "\nOn Tuesday Ben wrote:\n" + eachLine("> ", text),
			"joined":         strings.ReplaceAll(text, "\n", " "),
			"wrapped":        regexp.MustCompile(`(.{1,72}) `).ReplaceAllString(strings.ReplaceAll(text, "\n", " "), "$1\n"),
			"narrow":         eachLine("> ", regexp.MustCompile(`(.{20})`).ReplaceAllString(text, "$1\n")),
			"after a failed": text[:len(text)/3] + "\nSorry, that was cut off. Again:\n" + text,
		} {
			if got, err := kit.Parse([]byte(sent)); err != nil || !reflect.DeepEqual(got, k) {
				t.Errorf("%s: got %v, %v", name, got, err)
			}
		}
	}
}

func TestTwoSitesKitsInOneTextAreRefused(t *testing.T) {
	both := append(newKit(t, 1).Marshal(), newKit(t, 2).Marshal()...)
	if _, err := kit.Parse(both); err == nil || !strings.Contains(err.Error(), "two sites") {
		t.Errorf("got %v", err)
	}
}

func TestEveryTypoIsNamedByItsRow(t *testing.T) {
	text := newKit(t, 1).Marshal()
	for i := bytes.IndexByte(text, '\n'); i < len(text); i++ {
		if text[i] <= ' ' {
			continue
		}
		want := "row " + string(rune('0'+bytes.Count(text[:i], []byte("\n"))))
		for _, typo := range []string{"", "U", "X", "7"} {
			typed := string(text[:i]) + typo + string(text[i+1:])
			if typo == string(text[i]) || typo == "" && text[i+1] == '\n' {
				continue // no typo, or one that the next row's first character may hide until that row
			}
			if _, err := kit.Parse([]byte(typed)); !errors.Is(err, kit.ErrDamaged) || !strings.Contains(err.Error(), want) {
				t.Fatalf("%q: got %v, want %s", typed, err, want)
			}
		}
	}
}

func TestBadKitsNameTheCause(t *testing.T) {
	rows := strings.SplitAfter(string(newKit(t, 1).Marshal()), "\n")
	other := strings.SplitAfter(string(newKit(t, 2).Marshal()), "\n")
	for text, want := range map[string]string{
		"":                          "not a Lifeboat kit",
		"dear diary":                "not a Lifeboat kit",
		"Lifeboat kit 2\nABCD":      `version "2"`,
		rows[0]:                     "rows are missing",
		strings.Join(rows[:3], ""):  "rows are missing",
		rows[0] + rows[2] + rows[1]: "row 1",
		rows[0] + other[1] + strings.Join(rows[2:], ""): "another kit",
	} {
		if _, err := kit.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestNewRefusesWhatCannotBePrinted(t *testing.T) {
	for name, hosts := range map[string][]string{
		" ": nil, "two\nlines": nil, strings.Repeat("x", kit.MaxName+1): nil,
		"url": {"https://clinic.example"}, "many": strings.Fields(strings.Repeat("a ", kit.MaxHosts+1)),
	} {
		if _, err := kit.New(name, hosts, founded, rand.NewChaCha8([32]byte{})); err == nil {
			t.Errorf("accepted %q with %q", name, hosts)
		}
	}
}

func TestSaveOverwritesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "stick", "site.kit")
	first := newKit(t, 1)
	if err := first.Save(path); err != nil {
		t.Fatal(err)
	}
	if err := newKit(t, 2).Save(path); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("second save: %v", err)
	}
	for _, p := range []string{path, kit.PrintablePath(path)} {
		if got, err := kit.Load(p); err != nil || got.Site() != first.Site() {
			t.Errorf("%s: %v", p, err)
		}
	}
}

func TestIdentityKeepsNoRootSecretAndNoticesDamage(t *testing.T) {
	k, path := newKit(t, 1), filepath.Join(t.TempDir(), "identity")
	id := newIdentity(t, k, 9)
	if err := id.Save(path); err != nil {
		t.Fatal(err)
	}
	if got, _, err := kit.LoadIdentity(path); err != nil || !reflect.DeepEqual(got, id) || !got.Server.Cert.From(k.Site()) {
		t.Fatalf("got %v, %v", got, err)
	}
	if k.Matches(id.Server) != nil || !errors.Is(newKit(t, 2).Matches(id.Server), kit.ErrWrongSite) {
		t.Error("Matches cannot tell two kits apart")
	}
	data, _ := os.ReadFile(path)
	if bytes.Contains(data, k.Seed[:]) || bytes.Contains(data, k.Root()[:32]) {
		t.Error("the root secret is on the server's disk")
	}
	for i := 0; i < len(data); i += 7 {
		data[i] ^= 4
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, _, err := kit.LoadIdentity(path); !errors.Is(err, kit.ErrIdentityDamaged) {
			t.Fatalf("flip at %d: %v", i, err)
		}
		data[i] ^= 4
	}
}

func FuzzParse(f *testing.F) {
	f.Add(newKit(f, 1, "203.0.113.7").Printable())
	f.Fuzz(func(t *testing.T, text []byte) {
		if k, err := kit.Parse(text); err == nil {
			if again, err := kit.Parse(k.Marshal()); err != nil || again.Site() != k.Site() {
				t.Fatalf("a kit that parsed does not round-trip: %v", err)
			}
		}
	})
}

// A kit on paper must give the same site for ever.
func ExampleParse() {
	k, _ := kit.Parse([]byte(`Lifeboat kit 1  # Ridgeback
GHC2 0001 081G 8186 0W40 J2GB CR3X
1G6G W3RG 2491 650N 2RBH G68T QYWM
3CE1 T7GZ 39MT 70C0 D596 JS37 Y7QH
CNH6 2RVB YT8E RGWF 0000 0000 58AT
`))
	id, _ := k.NewIdentity(rand.NewChaCha8([32]byte{}))
	fmt.Printf("site %x\ncopy key %x\nauthority %x\n", k.Site(), id.CopyKey, sha256.Sum256(id.Authority))
	// Output:
	// site 925767dfa30dc1cc5673fbfca4a8216664dc5038c212a79b2fcf389a21b2ad87
	// copy key 01c2ead33e21c56243f6e8468350e0de2aa2ffde02ed0d8abdae4b0d78f5918a
	// authority 0cbbf17da4d2b7f17bbf8d5831cdcb14171e34a05b00051b3d4454fca74c3e31
}
