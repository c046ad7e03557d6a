package clinic

// Find says who a key's patient is and where, from few of their records. Only the identity, the place and the end of
// the stay are filled in. The site must have been narrowed to Whereabouts.
func (s Site) Find(key string) (Summary, error) {
	f, err := s.family(key)
	if err != nil {
		return Summary{}, err
	}
	wearer := f.wearer(key)
	if wearer == nil {
		return Summary{Key: key}, nil
	}
	sum, _ := s.stayOf(*wearer)
	return sum, nil
}
