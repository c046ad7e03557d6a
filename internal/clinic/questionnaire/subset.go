package questionnaire

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// This file refuses, by name, each part of FHIR's Questionnaire that Lifeboat does not have.

var (
	formKeys = strings.Fields("resourceType id extension url version title status description item")
	itemKeys = strings.Fields("extension linkId prefix text type required repeats maxLength answerOption item")
	// These only say something about a form or a question, and are dropped.
	formNotes = strings.Fields("meta text language identifier name derivedFrom experimental subjectType date publisher contact " +
		"useContext jurisdiction purpose copyright approvalDate lastReviewDate effectivePeriod code")
	itemNotes = strings.Fields("id definition code")
)

// extControl asks for a kind of box. The app draws every choice as buttons, which does for each of the choiceControls.
const extControl = hl7 + "questionnaire-itemControl"

var choiceControls = []string{"drop-down", "radio-button", "check-box", "autocomplete"}

const deepest = 4 // groups in groups

func (c *checker) refuseUnsupported(form gjson.Result, name string) {
	c.onlyKeys(form, "", formKeys, formNotes)
	c.onlyExtensions(form, extGrid, extOnPaper)
	c.refuseInItems(form, name, 0)
}

func (c *checker) refuseInItems(parent gjson.Result, name string, depth int) {
	if depth > deepest && parent.Get("item").Exists() {
		c.fault("groups may be at most %d deep", deepest)
		return
	}
	for _, item := range parent.Get("item").Array() {
		c.where = itemName(name, item.Get("linkId").String())
		c.onlyKeys(item, "", itemKeys, itemNotes)
		c.onlyExtensions(item, extUnit, extLeast, extMost, extCarries)
		if kind := item.Get("type").Str; !slices.Contains(types, kind) {
			c.fault("the type %.40q is not supported; use one of %s", kind, strings.Join(types, ", "))
		}
		for _, option := range item.Get("answerOption").Array() {
			c.onlyKeys(option, "answerOption.", []string{"valueString", "valueCoding", "valueInteger"}, []string{"id"})
			c.onlyKeys(option.Get("valueCoding"), "valueCoding.", []string{"system", "code", "display"}, []string{"version", "userSelected"})
		}
		c.refuseInItems(item, name, depth+1)
	}
}

func itemName(form, linkID string) string { return fmt.Sprintf("%s, item %.60q: ", form, linkID) }

// onlyKeys lets through a key that is false or an empty list, as builders write for what is not in use.
func (c *checker) onlyKeys(object gjson.Result, prefix string, kept, dropped []string) {
	if !object.IsObject() {
		return
	}
	met := map[string]bool{}
	object.ForEach(func(key, value gjson.Result) bool {
		if met[key.Str] {
			c.fault("it has %s%.60s twice", prefix, key.Str)
		}
		met[key.Str] = true
		unused := value.Type == gjson.False || value.Type == gjson.Null || value.IsArray() && value.Get("#").Int() == 0
		if !unused && !slices.Contains(kept, key.Str) && !slices.Contains(dropped, key.Str) {
			c.fault("%s%.60s is not supported", prefix, key.Str)
		}
		return true
	})
}

func (c *checker) onlyExtensions(object gjson.Result, urls ...string) {
	for _, extension := range object.Get("extension").Array() {
		url, control := extension.Get("url").Str, extension.Get("valueCodeableConcept.coding.0.code").Str
		switch {
		case url == extControl && !slices.Contains(choiceControls, control):
			c.fault("the itemControl %.40q is not supported", control)
		case url != extControl && !slices.Contains(urls, url):
			c.fault("the extension %.200q is not supported", url)
		}
	}
}
