package languages

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// LargestFile is the most bytes in a site's file of messages. A whole language takes about a tenth of it.
	LargestFile    = 1 << 20
	longestMessage = 4000 // bytes
	faultsListed   = 10
)

// formWords, and then the text of a question or an option, is the key that translates it. So a site can translate its own forms.
const formWords = "term.form."

// tagForm allows a language, a script and a region, which every browser accepts.
var tagForm = regexp.MustCompile(`^[a-z]{2,3}(-[A-Z][a-z]{3})?(-[A-Z]{2}|-[0-9]{3})?$`)

// CheckTag refuses what is not the tag of a language.
func CheckTag(tag string) error {
	if !tagForm.MatchString(tag) {
		return fmt.Errorf("%.40q is not a language's tag; use one such as fr, sw or pt-BR", tag)
	}
	return nil
}

// SiteFile gives the file that a site edits: every message, as its phones word it in one language. A language that
// nobody has translated yet comes in English.
func SiteFile(tag string, own map[string]string) []byte {
	messages := map[string]string{}
	maps.Copy(messages, own)
	for key := range Builtin(English).messages {
		messages[key] = cmp.Or(own[key], Builtin(tag).messages[key])
	}
	var file bytes.Buffer
	encoder := json.NewEncoder(&file)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	_ = encoder.Encode(messages) // strings always encode
	return file.Bytes()
}

// ReadSiteFile checks such a file, which may have only some of the messages. It gives those that differ from Lifeboat's own.
func ReadSiteFile(tag string, file []byte) (map[string]string, error) {
	if err := CheckTag(tag); err != nil {
		return nil, err
	}
	own, err := decodeSiteFile(file)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(own, func(key, message string) bool { return message == Builtin(tag).messages[key] })
	var faults []error
	for _, key := range slices.Sorted(maps.Keys(own)) {
		if err := checkMessage(key, own[key]); err != nil {
			faults = append(faults, fmt.Errorf("%.80q: %w", key, err))
		}
	}
	if isNew := Builtin(tag).Tag != tag; isNew && len(own) > 0 && own[nameKey] == "" {
		faults = append(faults, fmt.Errorf("%q: a new language needs its own name here, for staff to choose it by", nameKey))
	}
	if more := len(faults) - faultsListed; more > 0 {
		faults = append(faults[:faultsListed], fmt.Errorf("and %d more", more))
	}
	if len(faults) > 0 {
		return nil, errors.Join(faults...)
	}
	return own, nil
}

// decodeSiteFile reads UTF-8, or the UTF-16 that PowerShell and Notepad may save.
func decodeSiteFile(file []byte) (messages map[string]string, err error) {
	if len(file) > LargestFile {
		return nil, fmt.Errorf("the file may have at most %d bytes", LargestFile)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	if err != nil || !utf8.Valid(text) {
		return nil, errors.New("the file is not UTF-8 text; save it as UTF-8")
	}
	err = json.Unmarshal(text, &messages)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return nil, fmt.Errorf("line %d is not JSON: %w", 1+bytes.Count(text[:syntax.Offset], []byte("\n")), err)
	}
	if err != nil || messages == nil {
		return nil, errors.New(`the file must be one JSON object of texts, such as {"tabs.ward": "Wodi"}`)
	}
	return messages, nil
}

func checkMessage(key, message string) error {
	english, known := Builtin(English).messages[key]
	if !known && strings.HasPrefix(key, formWords) {
		english, known = "", true // it takes no values
	}
	switch {
	case !known:
		return errors.New("no message has this key")
	case len(message) > longestMessage:
		return fmt.Errorf("it may have at most %d bytes", longestMessage)
	case key == directionKey && message != "ltr" && message != "rtl":
		return errors.New("it must be ltr or rtl")
	case key == datesKey:
		return CheckTag(message)
	}
	return checkTranslation(english, message)
}
