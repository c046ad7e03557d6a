package truth

import (
	"slices"
	"strconv"
	"strings"
)

// respeltValues are the fields whose values mean the same in any case, and in any script's digits.
var respeltValues = []string{
	"name", "sex", "age", "category", "outcome", "substance", "drug", "dose", "route", "rate", "task", "product",
}

// respelt gives a write with its kind, its fields' names and its words in capitals, and its amounts in Arabic digits.
func respelt(w write) write {
	body := fields{}
	for name, value := range w.Body {
		switch v := value.(type) {
		case int:
			value = inArabicDigits(strconv.Itoa(v))
		case string:
			if slices.Contains(respeltValues, name) {
				value = inArabicDigits(strings.ToUpper(v))
			}
		}
		body[strings.ToUpper(name)] = value
	}
	w.Kind, w.Body = strings.ToUpper(w.Kind), body
	return w
}

func inArabicDigits(text string) string {
	return strings.Map(func(r rune) rune {
		if '0' <= r && r <= '9' {
			return r - '0' + '٠'
		}
		return r
	}, text)
}
