// Package wording keeps a site's own translations in its settings, so that they reach every phone and outlive the server.
//
// Every phone keeps every value that a setting has had. So a language is not stored whole each time that it changes.
// Each change is a patch that has only the messages that differ, in a setting of its own: wording/0, wording/1, and so on.
//
// Invariants:
//   - The patches are numbered from zero with no gap, and apply in that order.
//   - Together they take at most Budget bytes.
package wording

import (
	"encoding/base64"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/pack"
)

// Budget is room for about four whole languages. It is small because every phone sends the roster to a new server.
const Budget = 128 << 10

// largestPatch is the most bytes that one patch has before it is compressed.
const largestPatch = 1 << 20

// Messages are one language's messages, by key.
type Messages = map[string]string

// Settings gives the value of one of the site's settings, as Roster.Setting does.
type Settings func(name string) string

// A patch changes some messages of one language. An empty message takes back the site's own.
type patch struct {
	_        struct{} `cbor:",toarray"`
	Tag      string
	Messages Messages
}

func settingName(number int) string { return "wording/" + strconv.Itoa(number) }

// stored yields the patches as they are stored, in order.
func (s Settings) stored() iter.Seq[string] {
	return func(yield func(string) bool) {
		for number := 0; ; number++ {
			if value := s(settingName(number)); value == "" || !yield(value) {
				return
			}
		}
	}
}

// Size is how many bytes the patches take. It grows with every change.
func (s Settings) Size() (bytes int) {
	for value := range s.stored() {
		bytes += len(value)
	}
	return bytes
}

// Languages gives the site's own messages, by the tag of their language.
func (s Settings) Languages() map[string]Messages {
	all := map[string]Messages{}
	for value := range s.stored() {
		p, err := decode(value)
		if err != nil {
			continue // the built-in messages then stand
		}
		if all[p.Tag] == nil {
			all[p.Tag] = Messages{}
		}
		maps.Copy(all[p.Tag], p.Messages)
		maps.DeleteFunc(all[p.Tag], func(_, message string) bool { return message == "" })
		if len(all[p.Tag]) == 0 {
			delete(all, p.Tag)
		}
	}
	return all
}

// Replace gives the settings to add so that the site's own messages in one language are those that are wanted.
func (s Settings) Replace(tag string, wanted Messages) ([]roster.Setting, error) {
	present := s.Languages()[tag]
	changes := Messages{}
	for _, messages := range []Messages{present, wanted} {
		for key := range messages {
			if present[key] != wanted[key] {
				changes[key] = wanted[key]
			}
		}
	}
	var settings []roster.Setting
	first := len(slices.Collect(s.stored()))
	needed := 0
	for i, value := range encode(tag, changes, slices.Sorted(maps.Keys(changes))) {
		settings = append(settings, roster.Setting{Name: settingName(first + i), Value: value})
		needed += len(value)
	}
	if left := Budget - s.Size(); needed > left {
		return nil, fmt.Errorf("these changes take %d bytes, and the site has %d left of the %d that its translations may take", needed, left, Budget)
	}
	return settings, nil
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
	if len(keys) == 1 || len(value) <= roster.MaxSetting && len(plain) <= largestPatch {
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
