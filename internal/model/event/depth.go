package event

import "bytes"

// MaxDepth is how many objects and arrays may be open at once in a new write's body, which is itself the first.
// Charts and exports put a body a few levels further down, and common JSON readers give up at 128.
const MaxDepth = 100

// TooDeep reports whether a body, which must be valid JSON, is nested beyond MaxDepth.
func TooDeep(body []byte) bool {
	if bytes.Count(body, []byte("{"))+bytes.Count(body, []byte("[")) <= MaxDepth {
		return false
	}
	depth := 0
	inString := false
	for i := 0; i < len(body) && depth <= MaxDepth; i++ {
		switch c := body[i]; {
		case c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == '{' || c == '[':
			depth++
		case c == '}' || c == ']':
			depth--
		}
	}
	return depth > MaxDepth
}
