package roster

import (
	"cmp"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/names"
)

// pinRounds keeps a sign-in well under a second in a slow browser. No number of rounds would protect a few digits from
// somebody who has the files of a phone that can check them.
const pinRounds = 10_000

// A Carer is a person who may sign in on any of the site's phones. Each phone checks the PIN itself, so that needs no server.
type Carer struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Salt    [8]byte
	PINHash [16]byte // PBKDF2 with HMAC-SHA-256
	Removed bool
}

// NewCarer hashes a PIN, which takes a few milliseconds.
func NewCarer(name, pin string, random io.Reader) (Carer, error) {
	c := Carer{Name: name}
	_, err := io.ReadFull(random, c.Salt[:])
	c.PINHash = c.hash(pin)
	return c, err
}

func (c Carer) hash(pin string) [16]byte {
	sum, _ := pbkdf2.Key(sha256.New, pin, c.Salt[:], pinRounds, len(c.PINHash)) // it fails only for an absurd length
	return [16]byte(sum)
}

// Keyed gives the carer a hash that says nothing of the PIN to whoever lacks a key. An empty key changes nothing.
func (c Carer) Keyed(key []byte) Carer {
	if len(key) > 0 && !c.Removed {
		mac := hmac.New(sha256.New, key)
		mac.Write(c.PINHash[:])
		c.PINHash = [16]byte(mac.Sum(nil))
	}
	return c
}

// HasPIN reports whether a PIN is the carer's. One that was set by 0.7.0 needs no key.
func (c Carer) HasPIN(pin string, key []byte) bool {
	tried := Carer{PINHash: c.hash(pin)}
	keyed := tried.Keyed(key)
	return hmac.Equal(keyed.PINHash[:], c.PINHash[:]) || hmac.Equal(tried.PINHash[:], c.PINHash[:])
}

// CarerKey is the same for names that differ only in capitals, or in what cannot be seen. Those are one carer.
func CarerKey(name string) string { return strings.ToLower(names.Plain(name)) }

// A Namesake is a carer who was added under the name of one who had been removed. Nothing says that they are the same person.
type Namesake struct {
	Key string  // the name's CarerKey
	Tag [8]byte // tells them from others of that name; it is the salt of their first PIN
}

// Namesakes lists them all, in the order that they were added. It is the roster's own list, to be read and not kept.
func (r *Roster) Namesakes() []Namesake { return slices.Clip(r.namesakes) }

// changeCarers adds carers, lists them again, gives them new PINs, or removes them. Whether a carer is listed is one subject and
// their PIN is another, so that to list them again brings back no PIN that another server has replaced.
func (r *Roster) changeCarers(at event.Position, c *Change) {
	if r.carers == nil {
		r.carers, r.everCarers = map[string]Carer{}, map[string]string{}
	}
	stays := wordOf(at, c, "listed", 0)
	stays.yields = c.OnlyPINs
	for _, name := range c.Relisted {
		r.listCarer(CarerKey(name), stays)
	}
	for i, carer := range c.Carers {
		key := CarerKey(carer.Name)
		if carer.Removed {
			r.listCarer(key, wordOf(at, c, "removed", 1))
			continue
		}
		if _, listed := r.carers[key]; !listed && r.everCarers[key] != "" && !c.OnlyPINs {
			r.namesakes = append(r.namesakes, Namesake{Key: key, Tag: carer.Salt})
		}
		pin := wordOf(at, c, string(carer.PINHash[:]), 0)
		pin.carer = &c.Carers[i]
		r.everCarers[key] = r.say(subject{about: aboutPIN, name: key}, pin).carer.Name
		r.listCarer(key, stays)
	}
}

func (r *Roster) listCarer(key string, w word) {
	listed := r.say(subject{about: aboutCarer, name: key}, w).value == "listed"
	if pin, has := r.inForce(subject{about: aboutPIN, name: key}); has && listed {
		r.carers[key] = *pin.carer
	} else {
		delete(r.carers, key)
	}
}

// wouldChangeCarer reports whether the roster says something else of a carer.
func (r *Roster) wouldChangeCarer(c Carer) bool {
	current, listed := r.Carer(c.Name)
	if c.Removed {
		return listed
	}
	return current != c
}

// Carer finds a carer by name.
func (r *Roster) Carer(name string) (Carer, bool) {
	c, listed := r.carers[CarerKey(name)]
	return c, listed
}

// EverCarer gives the roster's spelling of a name that is or was a carer's, and otherwise nothing.
func (r *Roster) EverCarer(name string) string { return r.everCarers[CarerKey(name)] }

// HasCarers reports whether any carer is listed. Until one is, nobody is asked to sign in.
func (r *Roster) HasCarers() bool { return len(r.carers) > 0 }

// CarerNames lists the carers in alphabetical order.
func (r *Roster) CarerNames() []string {
	names := make([]string, 0, len(r.carers))
	for _, key := range slices.SortedFunc(maps.Keys(r.carers), cmp.Compare) {
		names = append(names, r.carers[key].Name)
	}
	return names
}
