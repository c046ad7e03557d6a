package phrase

import (
	"strings"

	"github.com/tidwall/gjson"
)

// MarshalJSON gives a string if the phrase is all plain text. Otherwise it lists the parts, as in
//
//	{"phrase": [{"code": "engine.dose.given", "values": {}}, " morphine"]}
func (p Phrase) MarshalJSON() ([]byte, error) { return p.appendJSON(nil), nil }

func (p Phrase) appendJSON(out []byte) []byte {
	if !strings.Contains(string(p), opening) {
		return gjson.AppendJSONString(out, string(p))
	}
	out = append(out, `{"phrase":[`...)
	for p != "" {
		text, m, rest := p.Cut()
		if text != "" {
			out = append(gjson.AppendJSONString(out, text), ',')
		}
		if m.Code != "" {
			out = append(m.appendJSON(out), ',')
		}
		p = rest
	}
	return append(withoutLastComma(out), "]}"...)
}

func (m Message) appendJSON(out []byte) []byte {
	out = append(gjson.AppendJSONString(append(out, `{"code":`...), Area+m.Code), `,"values":{`...)
	for name, value := range m.Values() {
		out = append(gjson.AppendJSONString(out, name), ':')
		if name == Count {
			out = append(append(out, value...), ',')
		} else {
			out = append(value.appendJSON(out), ',')
		}
	}
	return append(withoutLastComma(out), "}}"...)
}

func withoutLastComma(out []byte) []byte {
	if out[len(out)-1] == ',' {
		return out[:len(out)-1]
	}
	return out
}

// UnmarshalJSON reads what MarshalJSON writes.
func (p *Phrase) UnmarshalJSON(data []byte) error {
	*p = fromJSON(gjson.ParseBytes(data))
	return nil
}

func fromJSON(v gjson.Result) (p Phrase) {
	if !v.IsObject() {
		return Plain(v.String())
	}
	for _, part := range v.Get("phrase").Array() {
		if !part.IsObject() {
			p += Plain(part.String())
			continue
		}
		var values []any
		part.Get("values").ForEach(func(name, value gjson.Result) bool {
			values = append(values, name.Str, fromJSON(value))
			return true
		})
		p += Say(strings.TrimPrefix(part.Get("code").Str, Area), values...)
	}
	return p
}
