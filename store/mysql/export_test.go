package mysql

var Split = split
