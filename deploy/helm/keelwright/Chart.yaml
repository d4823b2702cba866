apiVersion: v2
name: keelwright
description: Keelwright's acceptors, which commit a change across services, all or nothing
type: application
version: 0.2.0
appVersion: "0.2.0"
