package report

// KitStatus is what a site that has changed its kit, or begun to, shows of that.
type KitStatus struct {
	Code    string `json:"code"`    // of the kit that made this server
	Changes int    `json:"changes"` // how many led to that kit
	// InForce is false until the change is finished. Earlier kits still make servers until then.
	InForce bool `json:"in_force"`
	// Lagging is the phones that this server has not heard to follow the kit. They may still trust an earlier one.
	Lagging []string `json:"lagging"`
	// Leaked is the phones that were given its keys before their earlier revocation was heard of.
	Leaked []string `json:"leaked,omitempty"`

	// The rest are shown as warnings.
	Ended bool `json:"-"` // its voucher was revoked before the change was finished
	Twice bool `json:"-"` // 0.7.0 made an earlier kit with the same code, which can replace no server
}
