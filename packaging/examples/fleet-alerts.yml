# Prometheus alert rules for the machines of a fleet. Use them beside those of alerts.yml.
groups:
  - name: understudy-fleet
    rules:
      - alert: UnderstudyRepairWaits
        expr: max by (group) (understudy_repair_waits) == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has lost a replica, and cannot get another. Run `understudy status`."

      - alert: UnderstudyMachineRefusesFile
        expr: understudy_machine_file_refused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine_name }} cannot take the applied file. Run `understudy status`."
