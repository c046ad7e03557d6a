package export

import (
	"cmp"
	"math"
	"net/url"
	"strings"
	"time"
	"unicode"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// questionnaireResponse names the version of the form that a record answers. Any program may have written the record,
// so each item is made afresh, and an answer that is not of its stated type is kept as text.
func questionnaireResponse(r *record.Record, chart *notes) object {
	form := r.Field("url")
	if form == "" || strings.ContainsFunc(form, unicode.IsSpace) {
		form = ownSystem + "form:" + url.PathEscape(r.Field("form"))
	}
	return resource("QuestionnaireResponse", r.ID.String(), object{
		status(r, "completed"), chart.subject(r),
		{"questionnaire", words.Joined("|", form, url.PathEscape(r.Field("version")))},
		{"authored", instant(r.At())},
		{"author", display(r.Field("by"))},
		{"item", responseItems(r, r.Get("item"), record.DeepestAnswer)},
		{"extension", list{object{{"url", ownSystem + "line"}, {"valueString", lineOf(r)}}}},
	})
}

func responseItems(r *record.Record, items gjson.Result, depth int) (all list) {
	if depth == 0 {
		return nil
	}
	for _, item := range items.Array() {
		var answers list
		for _, answer := range item.Get("answer").Array() {
			answers = append(answers, object{responseValue(r, answer)})
		}
		text := item.Get("text").String()
		if unit := item.Get("unit").String(); unit != "" {
			text += " (" + unit + ")"
		}
		inner := responseItems(r, item.Get("item"), depth-1)
		all = append(all, object{
			{"linkId", cmp.Or(cleaned(item.Get("linkId").String()), "not stated")}, {"text", text},
			{"answer", answers}, {"item", when(len(answers) == 0, inner)}, // R4 allows only one of the two
		})
	}
	return all
}

func responseValue(r *record.Record, answer gjson.Result) member {
	value := answer.Get("value*")
	has := func(name string) bool { return answer.Get(name).Exists() }
	fits := func(layout string) bool {
		t, err := time.Parse(layout, value.Str)
		return err == nil && t.Format(layout) == value.Str && !strings.HasPrefix(value.Str, "0000")
	}
	n, isNumber := record.NumberOf(value)
	amount, isAmount := record.NumberOf(value.Get("value"))
	at, isTime := record.MomentOf(value, r.Zone)
	switch {
	case value.IsBool():
		return member{"valueBoolean", value.Bool()}
	case has("valueInteger") && isNumber && n == math.Trunc(n) && math.Abs(n) <= math.MaxInt32:
		return member{"valueInteger", int(n)}
	case has("valueDecimal") && isNumber:
		return member{"valueDecimal", n}
	case has("valueDateTime") && isTime:
		return member{"valueDateTime", instant(at)}
	case has("valueDate") && fits(time.DateOnly):
		return member{"valueDate", value.Str}
	case has("valueTime") && fits(time.TimeOnly):
		return member{"valueTime", value.Str}
	case has("valueQuantity") && isAmount:
		return member{"valueQuantity", append(object{{"value", amount}, {"unit", value.Get("unit").Str}}, systemAndCode(value)...)}
	case has("valueCoding"):
		return member{"valueCoding", append(systemAndCode(value), member{"display", record.AnswerText(value)})}
	}
	return member{"valueString", record.AnswerText(value)}
}

// systemAndCode gives those of a coding or a quantity, if they are well formed.
func systemAndCode(value gjson.Result) object {
	system, code := value.Get("system").Str, value.Get("code").Str
	if strings.ContainsFunc(system+code, unicode.IsSpace) || system == "" && value.Get("value").Exists() {
		return nil
	}
	return object{{"system", system}, {"code", code}}
}
