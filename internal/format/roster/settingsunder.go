package roster

import "strings"

// SettingsUnder gives the settings whose names begin with a prefix, by the rest of their names.
func (r *Roster) SettingsUnder(prefix string) map[string]string {
	found := map[string]string{}
	for name, value := range r.settings {
		if rest, under := strings.CutPrefix(name, prefix); under {
			found[rest] = value
		}
	}
	return found
}
