package blood

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A site's own number, such as WBB-014, has another chart than WBB-014-RC has. The app's form finds the bag, but an outside
// system can write on the number alone, or add a code to it.

// usualCodes are what is written after a number for each product. Nothing lists the charts that begin with a number, so a bag
// can only look under these, and under any label that a server has noted on its chart.
var usualCodes = map[string][]string{
	"red_cells": {"RC", "RBC", "PRBC"}, "whole_blood": {"WB"}, "plasma": {"PL", "FFP"}, "platelets": {"PL", "PLT"},
	"": {"RC", "RBC", "PRBC", "WB", "PL", "FFP", "PLT"},
}

// OtherLabels gives the charts on which a unit that is in stock under a site's own number may have been used.
func (u *Unit) OtherLabels() (labels []event.Entity) {
	if !u.InStock() || !IsLocal(u.Key) {
		return nil
	}
	if number := withoutCode(u.Key); strings.ContainsAny(record.KeyOf(number), words.Digits) {
		labels = append(labels, event.Entity{Type: record.UnitType, Key: number})
	}
	if key := record.KeyOf(u.Key); strings.TrimRight(key, words.Digits) != key {
		for _, code := range usualCodes[u.Product] {
			labels = append(labels, event.Entity{Type: record.UnitType, Key: u.Key + "-" + code})
		}
	}
	for _, label := range u.NotedLabels {
		labels = append(labels, event.Entity{Type: record.UnitType, Key: label})
	}
	return labels
}

// OwnNumbers gives what a site's own label may be without its code, in the form in which keys are compared.
// A record under one of those may be of the label's bag, and the reverse.
func OwnNumbers(label string) []string {
	if !IsLocal(label) {
		return nil
	}
	numbers := []string{LocalDonation(label), record.KeyOf(withoutCode(label))}
	return slices.DeleteFunc(numbers, func(number string) bool { return !strings.ContainsAny(number, words.Digits) })
}

// BareNumber gives the number of a site's own label, if a bag that was received under that alone would not look under the label.
func BareNumber(label string) (number string, found bool) {
	number = withoutCode(label)
	usual := slices.Contains(usualCodes[""], record.KeyOf(strings.TrimPrefix(label[len(number):], "-")))
	return number, IsLocal(label) && !usual && strings.ContainsAny(record.KeyOf(number), words.Digits)
}

// LabelNote gives the record that leads a bag to such a label, and an idempotency key by which it is written only once.
func LabelNote(bag event.Entity, label string) (key string, note event.Write) {
	body, _ := json.Marshal(map[string]string{"label": label}) // a text cannot fail
	key = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "label %q %q %q", bag.Type, bag.Key, label)))
	return key, event.Write{Kind: record.KindBloodLabel, Entities: []event.Entity{bag}, Body: body}
}

func notedLabels(h record.History) []string {
	noted := h.Of(record.KindBloodLabel).Values(func(r *record.Record) string { return r.Field("label") })
	return slices.DeleteFunc(noted, func(label string) bool { return label == "" || len(label) > event.MaxName })
}

// doubtOtherLabels raises whatever used up a bag under one of the unit's OtherLabels, unless that was received as a bag of its own.
// Until somebody acknowledges it, the unit may be that bag.
func (s Site) doubtOtherLabels(in *record.Inbox, u *Unit) error {
	for _, other := range u.OtherLabels() {
		if !s.knows(other.Key) {
			continue
		}
		d, err := s.donation(other.Key)
		if err != nil {
			return err
		}
		b := d.holding(other.Key)
		uses := record.Tail(b.own.Of(record.KindTransfusion, record.KindBloodDiscard), mostNamed)
		if b.received || len(uses) == 0 {
			continue
		}
		headline := phrase.Say("alert.labelCouldBe", "label", b.key, "units", u.bag.inWords())
		if len(other.Key) > len(u.Key) {
			headline = phrase.Say("alert.labelHasCode", "label", b.key, "units", u.bag.inWords())
		}
		if !in.Raise(record.AlertLabel, headline, uses, Describe).Acknowledged {
			u.MaybeUsed = slices.Concat(u.MaybeUsed, b.usesInWords())
		}
	}
	return nil
}
