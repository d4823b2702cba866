package postgres

import (
	"database/sql/driver"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The server cannot list custom settings such as app.tenant, so text is the only source of their names. To find a name that
// is none costs nothing. Any other way of making a local setting than those that are known here counts as building its name.
const (
	comment     = `(?:\s|--[^\n\r]*[\n\r]|/\*(?:[^*]|\*+[^*/])*\*+/)`
	word        = `[a-z_][\w$]*`
	settingName = word + `(?:\.` + word + `)*`
	placeholder = `\$\d+|\?|%s|%\(\w+\)s` // as the drivers of the four languages write them
)

var (
	// The groups are the function, and then the name or the placeholder if that is all of the first argument.
	settingCall = regexp.MustCompile(`(?s)\b(set_config|current_setting)` + comment + `*\((?:` + comment + `*(?:e?'+(` + settingName + `)'+|(` + placeholder + `))` +
		`(?:::\w+)?` + comment + `*[,)])?`)
	// The group is the name, if it is complete. Some of what may follow it is for prose, as in a routine's comments.
	setLocal = regexp.MustCompile(`(?s)\bset` + comment + `+local\b(?:` + comment + `+(` + settingName + `)(?:` + comment + `*[=,:;()]|` + comment + `+[\w'%$]|\s*\*/|\.[\n\r]))?`)

	otherUse   = regexp.MustCompile(`(?s)\b(?:set|session|show)` + comment + `+(` + word + `\.` + settingName + `)`)
	quotedName = regexp.MustCompile(`'(` + word + `\.` + settingName + `)'`)
	isName     = regexp.MustCompile(`^` + settingName + `$`).MatchString
)

// setsLocally reports whether some SQL may make a local setting.
var setsLocally = regexp.MustCompile(`(?is)\bset_config\b|\bset` + comment + `+local\b`).MatchString

// settingsIn returns whatever some SQL may use as the name of a setting, and whether it may make one whose name it builds.
func settingsIn(sql string, args []any) (names []string, builds bool) {
	if !sqlwork.Mentions(sql, "set", "show") || !sqlwork.Mentions(strings.ReplaceAll(sql, `"`, ""), ".", "local", "set_config", "current_setting") {
		return nil, false
	}
	sql = strings.ReplaceAll(strings.ToLower(sql), `"`, "")
	for _, match := range otherUse.FindAllStringSubmatch(sql, -1) {
		names = append(names, match[1])
	}
	for _, match := range setLocal.FindAllStringSubmatch(sql, -1) {
		names, builds = append(names, match[1]), builds || match[1] == ""
	}
	calls := settingCall.FindAllStringSubmatch(sql, -1)
	var given []string
	if slices.ContainsFunc(calls, func(match []string) bool { return match[2] == "" }) {
		given = namesGiven(sql, args)
	}
	for _, match := range calls {
		names, builds = append(names, match[2]), builds || match[1] == "set_config" && !isSpelled(match, given)
	}
	names = slices.Compact(slices.Sorted(slices.Values(append(names, given...))))
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), builds
}

// isSpelled takes a match of settingCall.
func isSpelled(call, given []string) bool { return call[2] != "" || call[3] != "" && len(given) > 0 }

// readsBuiltName reports whether some SQL may read a setting whose name it builds.
func readsBuiltName(sql string, args []any) bool {
	sql = strings.ToLower(sql)
	return slices.ContainsFunc(settingCall.FindAllStringSubmatch(sql, -1), func(call []string) bool {
		return call[1] == "current_setting" && !isSpelled(call, namesGiven("", args))
	})
}

// namesGiven returns the strings and arguments that could be the names of settings.
func namesGiven(sql string, args []any) (names []string) {
	for _, match := range quotedName.FindAllStringSubmatch(sql, -1) {
		names = append(names, match[1])
	}
	for _, arg := range args {
		value, _ := driver.DefaultParameterConverter.ConvertValue(arg) // what it cannot convert is no string
		if text, ok := value.(string); ok && isName(strings.ToLower(text)) {
			names = append(names, strings.ToLower(text))
		}
	}
	return names
}
