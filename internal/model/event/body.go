package event

import "github.com/tidwall/gjson"

// BodyField gives a field of a body, whatever the case and separators of its name. The exact name comes first.
func BodyField(body []byte, name string) gjson.Result {
	if value := gjson.GetBytes(body, name); value.Exists() {
		return value
	}
	return BodyFields(body)[PlainName(name)]
}

// BodyFields gives the fields of a body by their plain names.
func BodyFields(body []byte) map[string]gjson.Result {
	fields := map[string]gjson.Result{}
	gjson.ParseBytes(body).ForEach(func(name, value gjson.Result) bool {
		fields[PlainName(name.Str)] = value
		return true
	})
	return fields
}
