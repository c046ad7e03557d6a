package export

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"unicode"
)

// Resources are built from plain JSON values, with every field present; pruned then drops the empty ones, which FHIR forbids.
type (
	object = map[string]any
	list   = []any
)

// ownSystem starts the names of Lifeboat's own identifiers, codes and extensions. Its number is the mapping's version.
const ownSystem = "urn:lifeboat:1:"

// maxString keeps a string under FHIR's limit of a million characters.
const maxString = 1_000_000

// pruned gives a value without its empty parts, or nil if nothing is left.
func pruned(value any) any {
	switch v := value.(type) {
	case string:
		if clean := cleaned(v); clean == "" {
			return nil
		} else if clean != v {
			return clean
		}
	case object:
		for name, field := range v {
			if v[name] = pruned(field); v[name] == nil {
				delete(v, name)
			}
		}
		if len(v) == 0 {
			return nil
		}
	case list:
		for i := range v {
			v[i] = pruned(v[i])
		}
		if v = slices.DeleteFunc(v, func(item any) bool { return item == nil }); len(v) == 0 {
			return nil
		}
		return v
	}
	return value
}

// cleaned gives text that FHIR allows in a string.
func cleaned(s string) string {
	if len(s) > maxString {
		s = strings.ToValidUTF8(s[:maxString], "") + "…"
	}
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			return ' '
		}
		return r
	}, s))
}

// when gives the value only if the condition holds.
func when(condition bool, value any) any {
	if condition {
		return value
	}
	return nil
}

func concept(text string) object { return object{"text": text} }

func coding(system, code, display string) object {
	return object{"system": system, "code": code, "display": display}
}

func coded(system, code string) object { return object{"coding": list{coding(system, code, "")}} }

func display(name string) object { return object{"display": name} }

// keyID makes a resource id from a key, which may hold characters that an id may not.
func keyID(key string) string {
	sum := sha256.Sum256([]byte(key))
	return hex.EncodeToString(sum[:16])
}

// reference points to the resource of an entity, if there is a key.
func reference(resourceType, key string) any {
	return when(key != "", object{"reference": resourceType + "/" + keyID(key), "display": key})
}
