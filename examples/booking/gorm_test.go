package booking_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	gormmysql "gorm.io/driver/mysql"
	gormpostgres "gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
	"gorm.io/gorm/logger"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

type Shipper struct {
	gorm.Model
	Name       string `gorm:"size:64;uniqueIndex"`
	Containers []Container
}

type Container struct {
	ID, ShipperID uint
	Weight        float64
	Sealed        bool
	Labels        []string `gorm:"serializer:json"`
	Note          *string
}

// useGORM goes through much of what GORM does, and describes what it was given back.
func useGORM(db *gorm.DB) string {
	errRefused := errors.New("refused")
	ada := Shipper{Name: "ada", Containers: []Container{{Weight: 1.5, Labels: []string{"tea"}}, {Sealed: true, Note: new("fragile")}}}
	results := []any{
		db.Create(&ada).Error,
		db.Create(&Shipper{Name: "ada"}).Error, // a duplicate
		db.Clauses(clause.OnConflict{DoNothing: true}).Create(&Shipper{Name: "ada"}).RowsAffected,
		db.CreateInBatches([]Shipper{{Name: "bo"}, {Name: "cy"}, {Name: "di"}}, 2).RowsAffected,
		db.Transaction(func(tx *gorm.DB) error {
			_ = tx.Transaction(func(tx *gorm.DB) error { return errors.Join(tx.Create(&Shipper{Name: "inner"}).Error, errRefused) })
			return tx.Model(&Container{}).Where("shipper_id = ?", ada.ID).Update("weight", gorm.Expr("weight + ?", 1)).Error
		}),
		db.Transaction(func(tx *gorm.DB) error { return errors.Join(tx.Create(&Shipper{Name: "undone"}).Error, errRefused) }),
		db.Delete(&Shipper{}, "name = ?", "bo").RowsAffected,
		db.First(&Shipper{}, "name = ?", "bo").Error,
	}
	upserted := []Shipper{{Name: "ada"}, {Name: "ed"}} // of which the first exists
	results = append(results, db.Clauses(clause.OnConflict{Columns: []clause.Column{{Name: "name"}}, UpdateAll: true}).Create(&upserted).Error, upserted[0].ID == ada.ID)
	var row map[string]any // which is scanned by the types of the columns
	results = append(results, db.Table("containers").Select("weight", "sealed", "note").Order("id").Take(&row).Error, fmt.Sprintf("%#v", row))
	return fmt.Sprint(results, shippers(db))
}

func shippers(db *gorm.DB) (text string) {
	var all []Shipper
	do(db.Preload("Containers", func(db *gorm.DB) *gorm.DB { return db.Order("id") }).Order("name").Find(&all).Error)
	for _, s := range all {
		text += fmt.Sprintln(s.Name, time.Since(s.CreatedAt).Abs() < time.Hour)
		for _, c := range s.Containers {
			text += fmt.Sprintln(c.Weight, c.Sealed, c.Labels, c.Note != nil)
		}
	}
	return text
}

// awaitRollback returns once aborted work has let go of its first row. Run does not wait for that, and useGORM would
// take a conflict with it for a result.
func awaitRollback(db *gorm.DB) {
	tx := db.Begin()
	do(errors.Join(tx.Create(&Shipper{Name: "ada"}).Error, tx.Rollback().Error))
}

// The same code runs on GORM's own driver, and then inside a transaction that aborts and one that commits.
func TestGORMCannotTellTheDifference(t *testing.T) {
	t.Parallel()
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB, localdb.MySQL} {
		t.Run(string(kind), func(t *testing.T) {
			if kind == localdb.MySQL {
				notrun.SkipIf(t, localdb.Installed(kind))
			}
			t.Parallel()
			cluster, server := keelwrighttest.New(t), get(localdb.New(kind))
			t.Cleanup(func() { do(server.Close()) })
			for _, prepared := range []bool{false, true} {
				name := fmt.Sprint("prepared_", prepared)
				plain, joining := openGORM(t, cluster, server, name, prepared)
				want := useGORM(plain)
				for _, verdict := range []error{errors.New("changed my mind"), nil} {
					_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
						if got := useGORM(joining.WithContext(ctx)); got != want {
							t.Errorf("in a transaction GORM gave\n%s\nand by itself\n%s", got, want)
						}
						return verdict
					}, keelwright.ReadYourWrites())
					if got := shippers(joining); !errors.Is(err, verdict) || verdict == nil && got != shippers(plain) || verdict != nil && got != "" {
						t.Fatalf("after Run = %v, the database has\n%s", err, got)
					}
					if verdict != nil {
						awaitRollback(joining)
					}
				}
			}
		})
	}
}

func TestGORMReadsATimestampInTheSameZone(t *testing.T) {
	t.Parallel()
	for name, zone := range map[string]string{"control": "UTC", "Shanghai": "Asia/Shanghai"} {
		t.Run(name, func(t *testing.T) {
			cluster, server := keelwrighttest.New(t), get(localdb.New(localdb.Postgres))
			defer server.Close()
			dsn := server.DSN("") + "&TimeZone=" + zone
			pool, _, err := postgres.OpenDB(t.Context(), dsn, keelwright.WithProfile(get(os.ReadFile(cluster.ServiceProfile("vessel")))))
			do(err)
			defer pool.Close()
			const noon = `SELECT timestamp '2020-01-01 12:00'`
			own, given := get(gorm.Open(gormpostgres.Open(dsn))), get(gorm.Open(gormpostgres.New(gormpostgres.Config{Conn: pool})))
			defer get(own.DB()).Close()
			var want, plain, joined, bare time.Time
			outside := keelwright.Outside(t.Context())
			do(own.Raw(noon).Scan(&want).Error)
			do(given.WithContext(outside).Raw(noon).Row().Scan(&plain))
			cluster.Await("vessel")
			get(cluster.Client().Run(t.Context(), func(ctx context.Context) error { return given.WithContext(ctx).Raw(noon).Find(&joined).Error }))
			if !plain.Equal(want) || !joined.Equal(want) {
				t.Errorf("by itself GORM reads %v, and through Keelwright %v, or %v in a transaction", want, plain, joined)
			}
			do(given.Callback().Query().Register("a hook", func(*gorm.DB) { do(pool.QueryRowContext(outside, noon).Scan(&bare)) }))
			if do(given.WithContext(outside).Raw(noon).Find(&plain).Error); bare.UTC().Hour() != 12 {
				t.Errorf("without GORM the pool reads %v, and pgx's reads UTC", bare)
			}
		})
	}
}

func openGORM(t *testing.T, cluster *keelwrighttest.Cluster, server *localdb.Server, name string, prepared bool) (plain, joining *gorm.DB) {
	do(errors.Join(server.Create(name), server.Create(name+"_plain")))
	openDB, suffix := postgres.OpenDB, ""
	dialector := func(dsn string, pool gorm.ConnPool) gorm.Dialector {
		return gormpostgres.New(gormpostgres.Config{DSN: dsn, Conn: pool})
	}
	if server.Kind != localdb.Postgres {
		openDB, suffix = mysql.OpenDB, fmt.Sprint("&parseTime=true&interpolateParams=", prepared)
		dialector = func(dsn string, pool gorm.ConnPool) gorm.Dialector {
			return gormmysql.New(gormmysql.Config{DSN: dsn, Conn: pool})
		}
	}
	open := func(d gorm.Dialector) *gorm.DB {
		db := get(gorm.Open(d, &gorm.Config{PrepareStmt: prepared, TranslateError: true, Logger: logger.Discard}))
		t.Cleanup(func() { do(get(db.DB()).Close()) })
		db = db.WithContext(keelwright.Outside(t.Context()))
		do(db.AutoMigrate(&Shipper{}, &Container{}))
		return db
	}
	pool, _, err := openDB(t.Context(), server.DSN(name)+suffix, keelwright.WithProfile(get(os.ReadFile(cluster.ServiceProfile(name)))))
	do(err)
	cluster.Await(name)
	return open(dialector(server.DSN(name+"_plain")+suffix, nil)), open(dialector("", pool))
}
