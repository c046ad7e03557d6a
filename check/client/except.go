package client

import (
	"regexp"

	"lifeboat/check/record"
)

var (
	namesAPhone = regexp.MustCompile(`^phone (\S+?)(?: \(former \w+\))?, `)
	// These warn of something about events that are present, so they excuse none that is absent.
	excusesNothing = regexp.MustCompile(`^the order of phone |^\d+ events in the history `)
)

// noteExceptions records what a standing's exceptions may excuse.
func noteExceptions(view *record.View, exceptions []string) {
	for _, exception := range exceptions {
		if match := namesAPhone.FindStringSubmatch(exception); match != nil {
			view.Excepted = append(view.Excepted, match[1])
		} else if !excusesNothing.MatchString(exception) {
			view.Except = true
		}
	}
}
