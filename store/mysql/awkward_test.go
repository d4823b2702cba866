package mysql_test

import (
	"context"
	"net/url"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/storetest"
)

// A session's variable has the same effect whether it comes from the server's configuration, init_connect or the data source name.
// The last leaves the test's own connections as they were.
func TestConformanceUnderAwkwardSettings(t *testing.T) {
	t.Parallel()
	quoted := func(value string) string { return url.QueryEscape("'" + value + "'") }
	for name, settings := range map[string]string{
		"text is converted and rows are limited": "&interpolateParams=false&collation_connection=utf8mb3_unicode_ci&character_set_results=latin1" +
			"&sql_select_limit=0&sql_safe_updates=1&max_join_size=1&group_concat_max_len=4&max_error_count=0&autocommit=0&completion_type=CHAIN" +
			"&sql_auto_is_null=1&unique_checks=0&clientFoundRows=true&parseTime=true&columnsWithAlias=true&time_zone=" + quoted("+13:00") +
			"&sql_mode=" + quoted("ANSI,TRADITIONAL,ONLY_FULL_GROUP_BY") + atLevel("READ-UNCOMMITTED"),
		"text is multibyte and the syntax is odd": "&interpolateParams=false&charset=gbk&collation_connection=latin1_german2_ci&multiStatements=true" + either("&timestamp=1", "") +
			"&lc_messages=de_DE&completion_type=2&div_precision_increment=0&sql_quote_show_create=0&sql_buffer_result=1&sql_notes=0" +
			"&sql_mode=" + quoted(either("ORACLE,EMPTY_STRING_IS_NULL,", "")+"HIGH_NOT_PRECEDENCE,NO_BACKSLASH_ESCAPES,PAD_CHAR_TO_FULL_LENGTH"),
	} {
		t.Run(name, func(t *testing.T) {
			dialect := dialect.Apart(t)
			dialect.Open = func(ctx context.Context, dsn string) (sqltest.Store, error) {
				return mysql.Open(ctx, dsn+settings, count)
			}
			storetest.RunShared(t, func(t *testing.T) storetest.Shared { return dialect.Database(t).Store() })
		})
	}
}

func TestAFixedTimestampIsRefused(t *testing.T) {
	onlyMySQL(t, "trouble with one")
	wantRefusal(t, dialect.Database(t).DSN+"&timestamp=1", "timestamp is fixed")
}

// In these even digits have other bytes.
func TestACharacterSetThatDoesNotExtendASCIIIsRefused(t *testing.T) {
	db := dialect.Database(t)
	for _, set := range []string{"ucs2", "utf16", "utf16le", "utf32", "swe7"} {
		for _, variable := range []string{"character_set_connection", "character_set_results"} {
			wantRefusal(t, db.DSN+"&"+variable+"="+set, variable+" is "+set)
		}
	}
}
