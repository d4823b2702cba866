package mysql

// While a session runs a routine or a trigger, it belongs to the user who defined that, and only that user or a
// privileged one may end it. The store must be able to, or a part that waits in such code would keep its locks. The
// privilege is asked for only where it is needed, since in MySQL it also overrides read_only.

const isAnothers = `CAST(SUBSTRING_INDEX(definer, '@', 1) AS BINARY)
	<> CAST(SUBSTRING_INDEX(CURRENT_USER(), '@', 1) AS BINARY)`

// anothersCode leaves out the store's own triggers, which an administrator may have made.
var anothersCode = []string{
	`SELECT routine_name FROM information_schema.routines
		WHERE routine_schema = DATABASE() AND security_type = 'DEFINER' AND ` + isAnothers,
	`SELECT trigger_name FROM information_schema.triggers
		WHERE event_object_schema = DATABASE() AND LEFT(trigger_name, 11) <> 'keelwright_' AND ` + isAnothers,
}

func (r *surveyor) checkDefiners() {
	privilege := r.flavor.endsAnySession
	if r.may(privilege, "") || r.may("SUPER", "") {
		return
	}
	var name string
	for _, query := range anothersCode {
		r.read(query+` LIMIT 1`, []any{&name}, func() {})
	}
	if name != "" {
		r.refuse("the stored code "+quoteName(name)+" runs as another user, so the store could not end a transaction "+
			"that hangs in it. Define it as the service's user, or restart the service after this",
			r.grant(privilege+" ON *.*"))
	}
}
