package kit

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"lifeboat/internal/model/trust"
)

// Limits that keep a kit short enough to retype.
const (
	MaxName  = 100 // bytes
	MaxHosts = 8
)

// ErrWrongSite means that a kit is sound, but belongs to another site, or to another time in this one.
var ErrWrongSite = errors.New("wrong kit")

var hostName = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.){0,8}[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// A Kit is all that a replacement server needs. It never stays on a server's disk.
type Kit struct {
	_       struct{} `cbor:",toarray"`
	Seed    [32]byte
	Founded int64    // Unix seconds
	Name    string   // the site's, for people
	Hosts   []string // names and addresses that the authority covers, beyond the private ones
	// Heritage is nil for a site's first kit.
	Heritage *Heritage `cbor:"-"`
	// Network is the site's, as it was when this copy was made.
	Network Network `cbor:"-"`
}

// New draws the kit of a new site. Hosts are only needed for public names or addresses.
func New(name string, hosts []string, now time.Time, random io.Reader) (*Kit, error) {
	k := &Kit{Name: strings.TrimSpace(name), Founded: max(now.Unix(), 0)}
	for _, host := range hosts {
		k.Hosts = append(k.Hosts, strings.ToLower(host))
	}
	if err := k.validate(); err != nil {
		return nil, err
	}
	_, err := io.ReadFull(random, k.Seed[:])
	return k, err
}

func (k *Kit) validate() error {
	switch {
	case k.Name == "" || len(k.Name) > MaxName:
		return fmt.Errorf("a site's name must have 1 to %d bytes", MaxName)
	case !utf8.ValidString(k.Name) || strings.ContainsFunc(k.Name, unicode.IsControl):
		return errors.New("a site's name must be one line of text")
	case !k.hasSoundHeritage():
		return errors.New("no server of the site that this kit names has vouched for it")
	case len(k.Hosts) > MaxHosts:
		return fmt.Errorf("a kit can name at most %d hosts", MaxHosts)
	}
	for _, host := range k.Hosts {
		if net.ParseIP(host) == nil && !hostName.MatchString(host) {
			return fmt.Errorf("%q is neither a host name nor an IP address", host)
		}
	}
	return nil
}

// practiceMark begins the name of a site that is for training. As part of the name it is in the kit, so it is on
// every slip and page that names the site, and a replacement cannot lose it.
const practiceMark = "PRACTICE: "

// PracticeName is the name of a site that is for training.
func PracticeName(name string) string {
	name = strings.TrimSpace(name)
	if name == "" || IsPractice(name) {
		return name
	}
	return practiceMark + name
}

// IsPractice reports whether a site's name marks it as being for training.
func IsPractice(name string) bool { return strings.HasPrefix(name, practiceMark) }

// Root is the secret that signs, and revokes, the site's servers.
func (k *Kit) Root() trust.Secret { return trust.Secret(ed25519.NewKeyFromSeed(k.derive("site key"))) }

// Site is the key by which phones know the site. It is that of the site's first kit.
func (k *Kit) Site() trust.Key {
	if k.Heritage != nil {
		return k.Heritage.Site
	}
	return k.Root().Key()
}

// Matches fails with ErrWrongSite unless this is the kit that made a server.
func (k *Kit) Matches(server trust.Server) error {
	switch {
	case k.Root().Key() == server.Cert.Lineage.Kit(server.Site):
		return nil
	case k.Succeeds(server):
		return fmt.Errorf("%w: it is newer than this server's; finish the change of kit, or start this server once with --kit", ErrWrongSite)
	case k.Site() == server.Site:
		return fmt.Errorf("%w: it has been replaced, and this server takes only the new one", ErrWrongSite)
	}
	return fmt.Errorf("%w: it is for the site %q (%s), and this folder belongs to %q (%s)",
		ErrWrongSite, k.Name, Code(k.Site()), server.SiteName, Code(server.Site))
}

// Code is a short, public label that tells two sites of one name apart.
func Code(site trust.Key) string { return fmt.Sprintf("%x", site[:4]) }

// derive is HKDF-Expand-SHA-256(seed, "lifeboat 1 " ‖ use), 32 bytes long.
func (k *Kit) derive(use string) []byte {
	return must(hkdf.Expand(sha256.New, k.Seed[:], "lifeboat 1 "+use, 32))
}

// must is for calls whose arguments are fixed, so that only a bug can fail them.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
