package sim

// readsFail has reads fail for a while, often on the only disks that a rebuild or a restart can turn to.
func (a *author) readsFail() {
	percent := pick(a, 10, 50, 100, 100)
	if a.IntN(3) == 0 {
		a.say("server_reads_fail %s percent=%d cache=%d for=%s", a.server(), percent, pick(a, 0, 2, 50), a.while())
	} else {
		a.say("phone_reads_fail %s percent=%d for=%s", a.some(), percent, a.while())
	}
	switch a.IntN(3) {
	case 0:
		a.outage()
	case 1:
		a.say("phone_power_cut %s", a.some())
		a.care()
	}
}

// budgetCut leaves phones little more room than their runs take, or a little less.
func (a *author) budgetCut() {
	a.say("phone_budget_cut %s percent=%d", pick(a, "all", a.some()), pick(a, 90, 101, 105, 115, 150))
}

// rotation replaces the whole staff.
func (a *author) rotation() {
	if a.phones <= 6 { // a larger staff shows nothing more, and takes long
		a.say("write %s n=3\nwait %s", a.some(), a.while())
		a.say("staff_replaced")
	}
}

// photos writes bodies that are a large part of a budget, so that their page may fit no phone.
func (a *author) photos() {
	if a.IntN(2) == 0 {
		a.say("retention all budget=%d", pick(a, 100_000, 200_000))
	}
	a.say("write %d n=%d bytes=%d", a.one(), pick(a, 1, 4, 9), pick(a, 20_000, 40_000))
}
