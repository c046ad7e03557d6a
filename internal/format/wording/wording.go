// Package wording keeps a site's own translations in its settings, so that they reach every phone and outlive the server.
//
// Every phone keeps every value that a setting has had. So a language is not stored whole each time that it changes.
// Each change is a patch that has only the messages that differ, in a setting of its own. A patch is named by its hash, and names
// the one before it, so two servers that each change a language overwrite nothing. One more setting for each language names
// its last patch. Releases up to 0.8.0 numbered all languages' patches from zero, and a chain begins with some of those.
//
// Invariants:
//   - The setting that names a language's last patch is recorded last, so a change that is cut short is no change.
//   - Together the patches take at most Budget bytes.
package wording

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/pack"
)

// Budget is room for about four whole languages. It is small because every phone sends the roster to a new server.
const Budget = 128 << 10

// largestPatch is the most bytes that one patch has before it is compressed.
const largestPatch = 1 << 20

// Messages are one language's messages, by key.
type Messages = map[string]string

// Prefix begins the name of each of these settings.
const Prefix = "wording/"

// lastOf and a language's tag name the setting that names its last patch.
const lastOf = "last/"

// Settings is what Roster.SettingsUnder gives for the Prefix.
type Settings map[string]string

// A patch changes some messages of one language. An empty message takes back the site's own.
type patch struct {
	_        struct{} `cbor:",toarray"`
	Tag      string
	Messages Messages
}

// numbered counts the patches of earlier releases.
func (s Settings) numbered() (n int) {
	for s[strconv.Itoa(n)] != "" {
		n++
	}
	return n
}

// last names a language's last patch. A number stands for so many of the numbered ones.
func (s Settings) last(tag string) string { return cmp.Or(s[lastOf+tag], strconv.Itoa(s.numbered())) }

// chain gives a language's patches in order. Among the numbered ones are other languages'.
func (s Settings) chain(tag string) (values []string) {
	name := s.last(tag)
	for len(values) < len(s) {
		before, value, linked := strings.Cut(s[name], " ")
		if !linked {
			break
		}
		name, values = before, append(values, value)
	}
	count, _ := strconv.Atoi(name) // none, if the chain is broken
	for number := min(count, s.numbered()) - 1; number >= 0; number-- {
		values = append(values, s[strconv.Itoa(number)])
	}
	slices.Reverse(values)
	return values
}

// Size is how many bytes the patches take.
func (s Settings) Size() (bytes int) {
	for name, value := range s {
		if !strings.HasPrefix(name, lastOf) {
			bytes += len(value)
		}
	}
	return bytes
}

// Revision is a number that changes whenever the messages do. It is zero for a site that has never had its own.
func (s Settings) Revision() int {
	revision := s.Size()
	for name, value := range s {
		if strings.HasPrefix(name, lastOf) {
			revision += int(crc32.ChecksumIEEE([]byte(name+value)) >> 8)
		}
	}
	return revision
}

// Language gives the site's own messages in one language.
func (s Settings) Language(tag string) Messages {
	own := Messages{}
	for _, value := range s.chain(tag) {
		if p, err := decode(value); err == nil && p.Tag == tag { // otherwise the built-in messages stand
			maps.Copy(own, p.Messages)
		}
	}
	maps.DeleteFunc(own, func(_, message string) bool { return message == "" })
	return own
}

// Languages gives the site's own messages, by the tag of their language.
func (s Settings) Languages() map[string]Messages {
	all := map[string]Messages{}
	for name := range s {
		if tag, isLast := strings.CutPrefix(name, lastOf); isLast {
			all[tag] = nil
		}
	}
	for number := range s.numbered() {
		if p, err := decode(s[strconv.Itoa(number)]); err == nil {
			all[p.Tag] = nil
		}
	}
	for tag := range all {
		all[tag] = s.Language(tag)
	}
	maps.DeleteFunc(all, func(_ string, own Messages) bool { return len(own) == 0 })
	return all
}

// Replace gives the settings to record, in order, so that the site's own messages in one language are those that are wanted.
// There is one even if they seem to be so already, since another server may have changed them.
func (s Settings) Replace(tag string, wanted Messages) ([]roster.Setting, error) {
	present := s.Language(tag)
	changes := Messages{}
	for _, messages := range []Messages{present, wanted} {
		for key := range messages {
			if present[key] != wanted[key] {
				changes[key] = wanted[key]
			}
		}
	}
	var settings []roster.Setting
	last, needed := s.last(tag), 0
	for _, value := range encode(tag, changes, slices.Sorted(maps.Keys(changes))) {
		value = last + " " + value
		last = nameOf(value)
		settings = append(settings, roster.Setting{Name: Prefix + last, Value: value})
		needed += len(value)
	}
	if left := max(Budget-s.Size(), 0); needed > left {
		return nil, fmt.Errorf("these changes take %d bytes, and the site has %d left of the %d that its translations may take", needed, left, Budget)
	}
	return append(settings, roster.Setting{Name: Prefix + lastOf + tag, Value: last}), nil
}

// nameOf is never a number.
func nameOf(value string) string {
	sum := sha256.Sum256([]byte(value))
	return "p" + base64.RawURLEncoding.EncodeToString(sum[:6])
}

// encode packs the changes to some keys into as many values as it takes for each to fit in a setting.
func encode(tag string, changes Messages, keys []string) []string {
	if len(keys) == 0 {
		return nil
	}
	p := patch{Tag: tag, Messages: Messages{}}
	for _, key := range keys {
		p.Messages[key] = changes[key]
	}
	plain := pack.Encode(p)
	value := base64.StdEncoding.EncodeToString(pack.Deflate(plain))
	if len(keys) == 1 || len(nameOf("")+" "+value) <= roster.MaxSetting && len(plain) <= largestPatch {
		return []string{value}
	}
	half := len(keys) / 2
	return append(encode(tag, changes, keys[:half]), encode(tag, changes, keys[half:])...)
}

func decode(value string) (p patch, err error) {
	packed, err := base64.StdEncoding.DecodeString(value)
	if err != nil {
		return p, err
	}
	plain, err := pack.Inflate(packed, largestPatch)
	if err != nil {
		return p, err
	}
	err = pack.DecodeStored(plain, &p)
	return p, err
}
