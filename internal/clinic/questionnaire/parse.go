package questionnaire

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// LargestFile is the most bytes in a file of forms.
const LargestFile = 1 << 20

const faultsListed = 20

// Parse reads a file that has a Questionnaire, a list of them or a Bundle of them. An error names each part that it cannot take.
func Parse(file []byte) (forms []Questionnaire, err error) {
	text, err := asJSON(file)
	if err != nil {
		return nil, err
	}
	resources := gjson.ParseBytes(text).Array() // which makes a list of one object
	if len(resources) == 1 && resources[0].Get("resourceType").Str == "Bundle" {
		resources = resources[0].Get("entry.#.resource").Array()
	}
	if len(resources) == 0 {
		return nil, errors.New("the file has no Questionnaire")
	}
	var c checker
	for _, resource := range resources {
		form := c.form(resource)
		if form.ID != "" && slices.ContainsFunc(forms, func(other Questionnaire) bool { return other.ID == form.ID }) {
			c.fault("another form in the file has the id %s", form.ID)
		}
		forms = append(forms, form)
	}
	if more := len(c.faults) - faultsListed; more > 0 {
		c.faults = append(c.faults[:faultsListed], fmt.Errorf("and %d more", more))
	}
	if len(c.faults) > 0 {
		return nil, errors.Join(c.faults...)
	}
	return forms, nil
}

// asJSON reads UTF-8, or the UTF-16 that PowerShell and Notepad may save.
func asJSON(file []byte) ([]byte, error) {
	if len(file) > LargestFile {
		return nil, fmt.Errorf("the file may have at most %d bytes", LargestFile)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	switch start := bytes.TrimSpace(text); {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")):
		return nil, errors.New("the file is a spreadsheet or a zip; a form must be a FHIR Questionnaire, in JSON")
	case err != nil || !utf8.Valid(text):
		return nil, errors.New("the file is not UTF-8 text; save it as UTF-8")
	case len(start) == 0:
		return nil, errors.New("the file is empty")
	case start[0] == '<':
		return nil, errors.New("the file is XML or a web page; save the Questionnaire as JSON")
	}
	err = json.Unmarshal(text, new(json.RawMessage))
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return nil, fmt.Errorf("line %d is not JSON: %w", 1+bytes.Count(text[:syntax.Offset], []byte("\n")), err)
	}
	return text, err
}

// A checker collects a file's faults.
type checker struct {
	faults []error
	where  string // the form, and the item in it
}

func (c *checker) fault(format string, values ...any) {
	c.faults = append(c.faults, errors.New(c.where+fmt.Sprintf(format, values...)))
}

var (
	fhirID    = regexp.MustCompile(`^[A-Za-z0-9.-]{1,64}$`)
	notInSlug = regexp.MustCompile(`[^a-z0-9]+`)
)

func (c *checker) form(resource gjson.Result) (form Questionnaire) {
	c.where = ""
	if kind := resource.Get("resourceType").Str; kind != "Questionnaire" {
		c.fault(`the resourceType is %.40q, and must be "Questionnaire"`, kind)
		return form
	}
	title := strings.TrimSpace(cmp.Or(resource.Get("title").Str, resource.Get("name").Str))
	name := fmt.Sprintf("%.60q", cmp.Or(title, resource.Get("id").Str))
	c.where = name + ": "
	before := len(c.faults)
	c.refuseUnsupported(resource, name)
	if len(c.faults) > before {
		return form
	}
	c.where = name + ": "
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](json.Unmarshal([]byte(resource.Raw), &form)); ok {
		c.fault("%s cannot be the %.40s that it is", wrong.Field, wrong.Value)
		return form
	}
	form.Title, form.ID = title, cmp.Or(form.ID, idOf(title))
	if form.Status != Retired { // whoever loads a draft means to use it
		form.Status = Active
	}
	c.checkForm(&form, name)
	return form
}

// idOf names a form that has no id. The same title always gives the same name, so a later file replaces it.
func idOf(title string) string {
	const longest = 40
	slug := strings.Trim(notInSlug.ReplaceAllString(strings.ToLower(title), "-"), "-")
	if len(slug) > longest || slug == "" || utf8.RuneCountInString(title) != len(title) { // it has lost what may tell two titles apart
		sum := sha256.Sum256([]byte(title))
		return fmt.Sprintf("%.*s-%x", longest, cmp.Or(slug, "form"), sum[:4])
	}
	return slug
}
