package questionnaire

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file checks that a form in the subset can be drawn, answered and exported.

// The types of item.
var (
	types       = strings.Fields("group display boolean decimal integer quantity date dateTime time string text choice")
	numberTypes = []string{"decimal", "integer", "quantity"}
)

const (
	mostItems    = 200
	mostOptions  = 50
	longestLabel = 300 // characters; each answer repeats its question's
	longestText  = 2000
)

func (c *checker) checkForm(form *Questionnaire, name string) {
	if !fhirID.MatchString(form.ID) {
		c.fault("the id %.80q may have only 64 letters, digits, dots and hyphens", form.ID)
	}
	c.checkText("title", form.Title, longestLabel)
	if len(form.Version) > 40 || len(form.URL) > 200 || strings.ContainsFunc(form.Version+form.URL, func(r rune) bool { return unicode.IsControl(r) || r == '|' }) ||
		strings.ContainsFunc(form.URL, unicode.IsSpace) {
		c.fault("the version may have 40 bytes, and the url 200 with no space; neither may have a |")
	}
	form.Extension = c.keptExtensions(form.Extension)
	ids := map[string]bool{}
	questions := c.checkItems(form.Item, name, ids, isTrue(form.Extension, extGrid))
	c.where = name + ": "
	if questions == 0 {
		c.fault("it has no question")
	}
	if len(ids) > mostItems {
		c.fault("it has %d items, and may have %d", len(ids), mostItems)
	}
}

func (c *checker) checkText(what, text string, longest int) {
	if strings.TrimSpace(text) == "" {
		c.fault("it needs a %s", what)
	} else if utf8.RuneCountInString(text) > longest {
		c.fault("its %s may have at most %d characters", what, longest)
	}
}

// checkItems gives the number of questions, at any depth.
func (c *checker) checkItems(items []Item, name string, ids map[string]bool, grid bool) (questions int) {
	for i := range items {
		item := &items[i]
		c.where = itemName(name, item.LinkID)
		c.checkText("linkId", item.LinkID, longestLabel)
		if ids[item.LinkID] {
			c.fault("another item has the same linkId")
		}
		ids[item.LinkID] = true
		item.Text, item.Prefix = strings.TrimSpace(item.Prefix+" "+item.Text), ""
		item.Extension = c.keptExtensions(item.Extension)
		c.checkItem(item, grid)
		if item.Type != "group" && item.Type != "display" {
			questions++
		}
		questions += c.checkItems(item.Item, name, ids, grid)
	}
	return questions
}

func (c *checker) checkItem(item *Item, grid bool) {
	switch {
	case item.Type == "display":
		c.checkText("text", item.Text, longestText)
	case item.Type != "group" || item.Text != "":
		c.checkText("text", item.Text, longestLabel)
	}
	for _, rule := range []struct {
		broken bool
		fault  string
	}{
		{item.Type != "group" && len(item.Item) > 0, "an item inside a question is not supported; put both in a group"},
		{item.Type == "group" && len(item.Item) == 0, "a group needs an item"},
		{item.Repeats && item.Type != "choice", "repeats is supported only for a choice; to repeat a whole form, make it a grid"},
		{item.Required && (item.Type == "group" || item.Type == "display"), "required is supported only for a question"},
		{(item.Type == "choice") != (len(item.AnswerOption) > 0), "a choice needs answerOption, and no other type supports it"},
		{item.MaxLength < 0 || item.MaxLength > 0 && item.Type != "string" && item.Type != "text", "maxLength is supported only for a string or a text"},
		{item.Type == "quantity" && find(item.Extension, extUnit) == nil, "a quantity needs the extension " + extUnit},
		{isTrue(item.Extension, extCarries) && (!grid || item.Type == "dateTime"), "only a grid's question can start from its last answer, and a dateTime cannot"},
	} {
		if rule.broken {
			c.fault("%s", rule.fault)
		}
	}
	c.checkNumber(item)
	c.checkOptions(item.AnswerOption)
}

func (c *checker) checkNumber(item *Item) {
	for _, url := range []string{extUnit, extLeast, extMost} {
		if find(item.Extension, url) != nil && !slices.Contains(numberTypes, item.Type) {
			c.fault("%s is supported only for a number", strings.TrimPrefix(url, hl7))
		}
	}
	least, hasLeast := find(item.Extension, extLeast).number()
	most, hasMost := find(item.Extension, extMost).number()
	if hasLeast && hasMost && least > most {
		c.fault("its minValue is above its maxValue")
	}
}

func (c *checker) checkOptions(options []Value) {
	if len(options) > mostOptions {
		c.fault("it has %d options, and may have %d", len(options), mostOptions)
		return
	}
	met := map[string]bool{}
	for _, option := range options {
		label := option.Label()
		c.checkText("label on each option", label, longestLabel)
		if met[label] {
			c.fault("two options are both %.60q", label)
		}
		met[label] = true
	}
}

// keptExtensions checks that each has a value of its own type, and drops those that ask for a kind of box.
func (c *checker) keptExtensions(all []Extension) (kept []Extension) {
	for _, e := range all {
		_, isNumber := e.number()
		switch {
		case e.URL == extControl:
			continue
		case find(kept, e.URL) != nil:
			c.fault("it has the extension %s twice", e.URL)
		case e.URL == extUnit && (e.Coding == nil || e.Label() == ""):
			c.fault("the extension %s needs a valueCoding", e.URL)
		case (e.URL == extLeast || e.URL == extMost) && !isNumber:
			c.fault("the extension %s is supported only with a valueDecimal or a valueInteger", e.URL)
		case !strings.HasPrefix(e.URL, hl7) && e.Boolean == nil:
			c.fault("the extension %s needs a valueBoolean", e.URL)
		}
		kept = append(kept, e)
	}
	return kept
}

// Label is what staff read for an option or a unit.
func (v Value) Label() string {
	switch {
	case v.Coding != nil:
		return cmp.Or(v.Coding.Display, v.Coding.Code)
	case v.Integer != nil:
		return strconv.Itoa(int(*v.Integer))
	}
	return v.String
}

func find(extensions []Extension, url string) *Extension {
	if i := slices.IndexFunc(extensions, func(e Extension) bool { return e.URL == url }); i >= 0 {
		return &extensions[i]
	}
	return nil
}

func isTrue(extensions []Extension, url string) bool {
	e := find(extensions, url)
	return e != nil && e.Boolean != nil && *e.Boolean
}

func (e *Extension) number() (n float64, ok bool) {
	switch {
	case e != nil && e.Decimal != nil:
		return *e.Decimal, true
	case e != nil && e.Integer != nil:
		return float64(*e.Integer), true
	}
	return 0, false
}
