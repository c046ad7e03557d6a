package drugs

// agreements remembers how pairs of texts compare. Each dose that names no order is compared with many orders, in the same few words.
type agreements map[[2]string]agreement

func (known *agreements) between(a, b string, compare func(a, b string) agreement) agreement {
	result, found := (*known)[[2]string{a, b}]
	if !found {
		if *known == nil {
			*known = agreements{}
		}
		result = compare(a, b)
		(*known)[[2]string{a, b}] = result
	}
	return result
}
