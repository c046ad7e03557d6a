package run

// A Joiner makes one slice of several under the same seal. The zero value is ready.
type Joiner struct {
	joined   Run
	assembly *Assembly
	chains   ChainSet
}

// Add checks a slice against its sealed heads, and takes it in.
func (j *Joiner) Add(r Run) (err error) {
	if j.assembly == nil {
		if j.assembly, err = r.Assemble(nil); err != nil {
			return err
		}
		j.joined = r
	}
	if err := j.assembly.Add(&r); err != nil {
		return err
	}
	j.joined.Borrow(r)
	j.chains = j.assembly.chains.pick(func(chain int) bool { return j.chains.has(chain) || r.Slice.Chains.has(chain) })
	return nil
}

// Run has every chain that was added, and the essentials if any slice came with them. The same chains give the same bytes.
func (j *Joiner) Run() Run {
	r := j.joined
	r.Slice = r.slice(j.assembly.chains, j.chains)
	return r
}

// Covers reports whether the set has every chain of another.
func (s ChainSet) Covers(other ChainSet) bool {
	for chain := range 8 * len(other) {
		if other.has(chain) && !s.has(chain) {
			return false
		}
	}
	return true
}
