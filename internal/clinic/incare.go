package clinic

import "slices"

// AnyInCare reports whether a key's patient is in care, or anyone whose chart must be read with theirs.
func (s Site) AnyInCare(key string) (bool, error) {
	f, err := s.family(key)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(f.people, s.inCare), nil
}
