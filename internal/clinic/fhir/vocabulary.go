package fhir

import "strings"

// This file has the words that a sig may have. A language model wrote it, and no clinician has reviewed it.

// synonyms give each of several ways to say a thing one spelling. They apply in order, and each has a pattern for takeOut.
var synonyms = [][2]string{
	// The commonest words of the app's other languages.
	{"toutes les", "every"}, {"cada|кожні|كل", "every"}, {"heure|heures|hora|horas|годин|години|ساعة|ساعات|hrs|hr", "hour"},
	{"jour|jours|día|días|dia|dias|день|дні|днів|добу|يوم|أيام", "day"}, {"fois|vez|veces|раз|рази|разів|مرات", "times"}, {"يوميا|يومياً", "daily"},
	{"par|al|на day", "per day"}, {"pendant|durante|протягом|لمدة|pour|para", "for"}, {"par|por voie|vía|via", "via"}, {"vía|voie", "via"},
	{"orale|перорально", "oral"}, {"intraveineuse|intravenosa|в/в", "iv"}, {"intramusculaire|в/м", "im"},
	{"comprimé|comprimés|comprimido|comprimidos", "tablet"}, {"мг|ملغ", "mg"}, {"г", "g"}, {"мл", "ml"}, {"prendre|tomar", "take"},
	{"si|au besoin|nécessaire", "prn"}, {"según|si necesidad|precisa", "prn"}, {"si es necesario", "prn"}, {"за|при потреби|потребі", "prn"},
	{"عند الحاجة|اللزوم", "prn"}, {"suspendre|arrêter|suspender", "stop"}, {"si|якщо|إذا|when|whenever", "if"},
	// English.
	{"in case", "if"}, {"as|if needed|required|necessary", "prn"}, {"sos", "prn"}, {"hrly", "hourly"}, {"till", "until"}, {"up to", "upto"},
	{"maximum|máximo|maximo|максимум|máx", "max"}, {"upto|to a max", "max"}, {"not to exceed", "max"}, {"do not exceed", "max"}, {"at most", "max"},
	{"do not take|give|use more than", "max"}, {"no|not more than", "max"}, {"max dose|of", "max"}, {"max daily dose|amount", "max daily"},
	{"not be stopped|discontinued|withheld|omitted", "avoid"}, {"be held|withheld|stopped|discontinued|suspended|omitted", "stop"},
	{"even day|days|date|dates|numbered|-", "alternate"},
	{"do not give|administer|take with", "avoid"}, {"do not crush|chew|drive|drink|stop|mix", "avoid"}, {"do not give|administer|take", "hold"},
	{"not to be given|taken|started", "hold"}, {"stop taking|using and", "call"}, {"stop taking|using", "stop"}, {"indication", "for"},
	{"as directed|prescribed", "regularly"}, {"per protocol", "regularly"}, {"around the clock", "regularly"}, {"for a week", "for 1 week"},
	{"thrice", "3 times"}, {"/7", "days"},
	{"times a|per|each|every day", "times daily"}, {"time|x a|per|each|every day", "times daily"},
	{"once a|per|each|every day", "once daily"}, {"twice a|per|each|every day", "twice daily"},
}

var (
	// fillers say nothing. Manners say how to give a drug, but not when. So do details, which need a timing beside them.
	fillers = strings.Fields("give take administer inject apply by via of the a route use dose")
	manners = strings.Fields("infuse infusion inhale swallow chew dissolve dilute diluted push bolus slow slowly deep whole in with food water saline " +
		"normal at to run continuous continuously tablet tablets capsule capsules injection solution suspension syrup cream")
	details = strings.Fields("an and as each both into on over under through only regular regularly scheduled total meal meals milk juice fluid fluids plenty " +
		"glass full empty stomach tongue skin affected area thin thinly layer wound left right eyes ears nostril nostrils abdomen thigh arm deltoid " +
		"gluteal muscle vein line central peripheral tube spacer nebuliser nebulizer nebulised nebulized neb pump drip ivpb piggyback ivp inj " +
		"ongoing indefinitely infection sepsis pneumonia prophylaxis cellulitis malaria meningitis " +
		"ns nacl sodium chloride dextrose glucose sterile reconstitute reconstituted undiluted mix flush shake well crush ointment gel patch liquid")
	// reasons are what an order that is marked as needed may be for. In any other order they may be a condition.
	reasons = strings.Fields("for or mild moderate severe breakthrough pain headache fever nausea vomiting agitation anxiety itching wheeze cough " +
		"constipation seizure seizures bleeding sedation analgesia")

	// changes say that a drug is not simply to be given from now on, wherever they stand.
	changes = strings.Fields("start starting begin beginning commence resume restart hold held withhold stop discontinue cease cancel suspend pause omit skip " +
		"taper wean alternate max exceed tomorrow tonight today morning evening night nightly nocte mane bedtime hs qhs qam qpm noon " +
		"wait delay defer postpone midnight weekend fortnight january february march april june july august september october november december " +
		"monday tuesday wednesday thursday friday saturday sunday demain soir matin mañana noche завтра غدا غداً")
	// endings say that a drug is no longer given. In a condition they are about something else, as in "until bleeding has stopped".
	endings = strings.Fields("withheld withholding stopped discontinued discontinuing ceased cancelled canceled suspended paused omitted withdrawn " +
		"deferred postponed d/c d/ced dc suspendu suspendue arrêté arrêtée annulé annulée interrompu interrompue suspendido suspendida " +
		"cancelado cancelada retirado retirada скасовано відмінено призупинено припинено موقوف أوقف")
	// sequences say when, or how much more. Advice may have them, as in "shake before use". A reason or a condition may not.
	sequences = strings.Fields("then before after prior from until unless if not no next every twice once increase decrease reduce double halve repeat " +
		"prn doses month months puis luego después avant après antes hasta потім")

	// pauses begin a condition for leaving a dose out. Watches ask staff to look, or to tell somebody. Aims say what the drug is to achieve.
	// The schedule holds beside each.
	pauses  = strings.Fields("hold withhold omit skip stop discontinue")
	watches = strings.Fields("call notify inform review reassess check monitor avoid even store")
	aims    = strings.Fields("until keep maintain target goal aim titrate")
	// thresholds make a condition of a reason, as in "for temp above 38".
	thresholds = strings.Fields("above below over under greater higher lower less than < > ≤ ≥")
	courtesies = strings.Fields("possible tolerated able posible")
)
