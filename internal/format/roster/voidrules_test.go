package roster

import (
	"reflect"
	"testing"
)

func TestEveryFieldOfAChangeHasOneRuleForWhenItIsVoid(t *testing.T) {
	rules := map[string]int{}
	for _, rule := range voidRules {
		for _, name := range append([]string{rule.field}, rule.with...) {
			rules[name]++
		}
	}
	for field := range reflect.TypeFor[Change]().Fields() {
		if rules[field.Name] != 1 {
			t.Errorf("voidRules names %s %d times", field.Name, rules[field.Name])
		}
		delete(rules, field.Name)
	}
	for name := range rules {
		t.Errorf("a Change has no field %s", name)
	}
}

// An act with no fate would be dropped in silence, and its operator never asked to make it again.
func TestNoVoidActIsDropped(t *testing.T) {
	for _, rule := range voidRules {
		var c Change
		switch field := reflect.ValueOf(&c).Elem().FieldByName(rule.field); field.Kind() {
		case reflect.Pointer:
			field.Set(reflect.New(field.Type().Elem()))
		case reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		case reflect.Uint32:
			field.SetUint(1)
		default:
		}
		if c.byOperator() && c.KitChange == nil && (rule.fate == nil || rule.outOfKit == nil) {
			t.Errorf("a void %s is dropped", rule.field)
		}
	}
}
