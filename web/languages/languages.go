// Package languages holds the catalogues of messages that the app, the slips and the papers are worded from.
//
// A language is a folder named by its tag, with one JSON file for each area of the product. A file maps keys to
// messages in ICU MessageFormat. The pages read the same messages with FormatJS, in web/common/messages.js.
//
// Invariants, which the tests hold:
//   - Every key begins with the name of its file.
//   - Every language has the keys that English has, and each message takes the values that the English one takes.
//
// The phone app's engine must not import this package, since its size is limited.
package languages

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"

	icu "github.com/kaptinlin/messageformat-go/v1"
)

// English is the tag of the language that every other one is translated from, and falls back to.
const English = "en"

// The keys that describe a language itself.
const (
	nameKey      = "language.name"
	datesKey     = "language.dates"
	directionKey = "language.direction"
)

//go:embed */*.json
var folders embed.FS

// A Language words messages. It is safe for concurrent use.
type Language struct {
	Tag      string
	messages map[string]string
	compiled sync.Map // of icu.MessageFunction, by key
}

var builtin = sync.OnceValue(func() map[string]*Language {
	all := map[string]*Language{}
	names, _ := fs.Glob(folders, "*/*.json") // the pattern is well formed
	for _, name := range names {
		tag := path.Dir(name)
		if all[tag] == nil {
			all[tag] = &Language{Tag: tag}
		}
		data, _ := folders.ReadFile(name) // it is part of the binary
		if err := json.Unmarshal(data, &all[tag].messages); err != nil {
			panic(fmt.Errorf("web/languages/%s: %w", name, err))
		}
	}
	return all
})

// Tags lists the languages that come with Lifeboat.
func Tags() []string { return slices.Sorted(maps.Keys(builtin())) }

// Builtin gives one of the languages that come with Lifeboat, or English if none has that tag.
func Builtin(tag string) *Language {
	if l, found := builtin()[tag]; found {
		return l
	}
	return builtin()[English]
}

// Files gives what the pages fetch, by name: a catalogue for each language, and index.json, which has their names.
var Files = sync.OnceValue(func() map[string][]byte {
	files, names := map[string][]byte{}, map[string]string{}
	for tag, l := range builtin() {
		files[tag+".json"], _ = json.Marshal(l.messages) // strings always encode
		names[tag] = l.messages[nameKey]
	}
	files["index.json"], _ = json.Marshal(names)
	return files
})

// RightToLeft reports whether the language is written from the right.
func (l *Language) RightToLeft() bool { return l.messages[directionKey] == "rtl" }

// Format words a message. If the language lacks it, it is worded in English, and failing that the key stands for it.
func (l *Language) Format(key string, values map[string]any) string {
	for _, from := range []*Language{l, Builtin(English)} {
		if text, err := from.format(key, values); err == nil {
			return text
		}
	}
	return key
}

func (l *Language) format(key string, values map[string]any) (string, error) {
	message, found := l.compiled.Load(key)
	if !found {
		source, found := l.messages[key]
		if !found {
			return "", fs.ErrNotExist
		}
		var err error
		if message, err = compile(l.Tag, source); err != nil {
			return "", err
		}
		l.compiled.Store(key, message)
	}
	text, err := message.(icu.MessageFunction)(values)
	return fmt.Sprint(text), err
}

// parsing is held while the library reads a message, since its parsers share one lexer.
var parsing sync.Mutex

func compile(tag, source string) (icu.MessageFunction, error) {
	parsing.Lock()
	defer parsing.Unlock()
	compiler, err := icu.New(tag, nil)
	if err != nil {
		return nil, err
	}
	return compiler.Compile(source)
}
