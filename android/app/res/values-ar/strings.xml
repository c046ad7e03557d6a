<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="channel">نسخ السجلات</string>
  <string name="copying">ينسخ Lifeboat السجلات</string>
  <string name="restricted">قد لا ينسخ Lifeboat السجلات عندما يكون الهاتف مقفلاً. اضغط هنا واسمح له بالعمل في الخلفية.</string>
  <string name="starting">جارٍ التشغيل…</string>
  <string name="failed">توقف Lifeboat ويعيد التشغيل الآن. إذا بقيت هذه الرسالة فأبلغ المسؤول عن الخادم.</string>
  <string name="no_key">لا يعطي Android مفتاح سجلات هذا الهاتف. أعد تشغيل الهاتف. لا تحذف التطبيق.</string>
  <string name="no_app">لا يوجد على هذا الهاتف تطبيق لذلك.</string>
  <string name="saved">تم حفظ الملف.</string>
  <string name="not_saved">لم يتم حفظ الملف.</string>
</resources>
