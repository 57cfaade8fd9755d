apiVersion: v2
name: quorate
description: A Quorate fleet, with one StatefulSet for each zone
version: 1.1.0
